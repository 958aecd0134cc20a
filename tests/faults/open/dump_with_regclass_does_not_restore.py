"""`CREATE TABLE AS` makes columns of `regclass` and its kin. A dump must bring them back, with the new objects' numbers."""

import subprocess
import sys

from lib import cluster, verdict

SETUP = """CREATE SCHEMA app; CREATE TYPE mood AS ENUM ('ok'); CREATE TABLE o (); CREATE TABLE app.p ();
    CREATE TABLE r AS SELECT 'o'::regclass a, ARRAY['app.p'::regclass, NULL] b, pg_typeof('ok'::mood) c, pg_typeof(1) d,
        'app'::regnamespace e, to_regclass('none') f"""
CHECK = """SELECT *, a::oid = 'o'::regclass::oid, b[1]::oid = 'app.p'::regclass::oid, c::oid = 'mood'::regtype::oid,
    e::oid = 'app'::regnamespace::oid FROM r"""


def psql(c, script):
    return subprocess.run(["psql", "-XqAt", c.url(1)], input=script, text=True, stdout=subprocess.PIPE).stdout.strip()


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    psql(c, SETUP)
    dump = subprocess.run(["pg_dump", c.url(1)], text=True, stdout=subprocess.PIPE, check=True).stdout
    psql(c, "DROP TABLE o, r; DROP SCHEMA app CASCADE; DROP TYPE mood")
    psql(c, dump)
    expected, got = "o|{app.p,NULL}|mood|integer|app||t|t|t|t", psql(c, CHECK)
    sys.exit(verdict(expected, got, got == expected))
