"""Looking up a computed name needs no right, but using what it names needs USAGE on the schema, also beneath a limit."""

import sys

import psycopg
from lib import verdict
from shared import shared_cluster

SETUP = """CREATE SCHEMA shut; CREATE TABLE shut.t (n int PRIMARY KEY); CREATE SEQUENCE shut.s;
    CREATE USER ann PASSWORD 'ann'; GRANT ALL ON shut.t, shut.s TO ann"""
CALLS = {
    "to_regclass(t)::text": "shut.t",
    "lease_acquire(t, 1)": "42501",
    "nextval(s)": "42501",
    "setval(s, 5)": "42501",
}


def answer(db, sql):
    try:
        return db.execute(sql).fetchone()[0]
    except psycopg.Error as error:
        return error.sqlstate


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as admin:
    admin.execute(SETUP)
    with psycopg.connect(c.url(1), user="ann", password="ann", autocommit=True) as ann:
        given = "FROM (VALUES ('shut.t', 'shut.s')) given (t, s)"
        got = [{call: answer(ann, f"SELECT {call} {given} {limit}") for call in CALLS} for limit in ("", "LIMIT 1")]
sys.exit(verdict([CALLS] * 2, got, got == [CALLS] * 2))
