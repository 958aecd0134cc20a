"""A dump by a role with pg_read_all_data must be of one moment, also beside a migration, and restore to what works."""

import os
import subprocess
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

BODY = "CREATE OR REPLACE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN {}; RETURN NEW; END'"

with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute("CREATE ROLE dumper LOGIN PASSWORD 'dumper'; GRANT pg_read_all_data TO dumper")
    db.execute("CREATE TABLE t (id int PRIMARY KEY); CREATE FUNCTION kept() RETURNS int LANGUAGE sql AS 'SELECT 1'")
    db.execute(BODY.format("PERFORM 1"))
    db.execute("CREATE TRIGGER f BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION f()")
    # The trigger is that the role is no superuser.
    url = c.url(2) if os.environ.get("CONTROL") else c.url(2).replace(f"leasegrid:{c.password}", "dumper:dumper")
    with psycopg.connect(url, autocommit=True) as holder:
        # It stands for a migration that commits just after pg_dump has taken its snapshot.
        holder.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
        [snapshot] = holder.execute("SELECT pg_export_snapshot()").fetchone()
        db.execute("DROP FUNCTION kept; CREATE TABLE audit (id int); " + BODY.format("INSERT INTO audit VALUES (1)"))
        dump = subprocess.run(["pg_dump", "--snapshot", snapshot, url], stdout=subprocess.PIPE, text=True, check=True)
    got = [own for own in ("public.kept()", "CREATE TABLE public.audit", "INSERT INTO audit") if own in dump.stdout]
sys.exit(verdict(["public.kept()"], got, got == ["public.kept()"]))
