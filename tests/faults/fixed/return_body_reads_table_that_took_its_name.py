"""A function whose body is RETURN .. must follow its table through a rename, as in PostgreSQL 18, and not read
another that takes the old name. With CONTROL=1 nothing is renamed."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

with (
    shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c,
    psycopg.connect(c.url(1), autocommit=True) as db,
):
    db.execute("CREATE TABLE admins (name text); INSERT INTO admins VALUES ('ann')")
    db.execute("CREATE FUNCTION admin_count() RETURNS bigint RETURN (SELECT count(*) FROM admins)")
    if not os.environ.get("CONTROL"):
        db.execute("ALTER TABLE admins RENAME TO former; CREATE TABLE admins (name text)")
    got = db.execute("SELECT admin_count()").fetchone()
sys.exit(verdict((1,), got, got == (1,)))
