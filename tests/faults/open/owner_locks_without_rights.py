"""An owner that has revoked all its own rights can still lock its table, which PostgreSQL 18 refuses. In the control the table
has another owner."""

import os
import sys

import psycopg
from lib import cluster, verdict

with (
    cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 6) as c,
    psycopg.connect(c.url(1), autocommit=True) as admin,
):
    admin.execute("CREATE USER ann PASSWORD 'pw'; CREATE TABLE t (k int PRIMARY KEY)")
    if os.environ.get("CONTROL") != "1":
        admin.execute("ALTER TABLE t OWNER TO ann; REVOKE ALL ON t FROM ann")
    with psycopg.connect(c.url(1), user="ann", password="pw") as ann:
        try:
            got = ann.execute("LOCK t").statusmessage
        except psycopg.Error as error:
            got = error.sqlstate
    sys.exit(verdict("42501", got, got == "42501"))
