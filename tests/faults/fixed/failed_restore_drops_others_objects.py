"""While a restore waits for a file, someone makes an object that dropping the restore's own would take along.
It then fails, and that object must stay. One that depends on nothing must not keep it from dropping its tables."""

import asyncio
import os
import subprocess
import sys
from pathlib import Path

from cluster import BIN, cli
from lib import cluster, connect, verdict

SETUP = """CREATE SCHEMA app; CREATE TYPE mood AS ENUM ('ok'); CREATE SEQUENCE ids;
    CREATE TABLE t (id int PRIMARY KEY, note text DEFAULT 'none' CHECK (note <> '')); CREATE VIEW own AS TABLE t;
    CREATE TABLE slow AS SELECT 1 AS n"""
CLEAR = """DROP SCHEMA IF EXISTS app CASCADE; DROP TABLE IF EXISTS t, slow, kept CASCADE; DROP TYPE IF EXISTS mood CASCADE;
    DROP SEQUENCE IF EXISTS ids"""
RELATION, TYPE = "pg_class WHERE relname = 'theirs'", "pg_type WHERE typname = 'theirs'"
CASES = {
    "CREATE VIEW theirs AS SELECT 'ok'::mood": RELATION,
    "CREATE SEQUENCE app.theirs": RELATION,
    "CREATE TYPE app.theirs AS ENUM ('a')": TYPE,
    "CREATE DOMAIN theirs AS mood": TYPE,
    "CREATE TABLE kept (id int CONSTRAINT theirs REFERENCES t)": "pg_constraint WHERE conname = 'theirs'",
    "CREATE TABLE kept (theirs int DEFAULT nextval('ids'))": "pg_attribute WHERE attname = 'theirs' AND atthasdef",
    "CREATE TABLE second.public.theirs ()": RELATION,
    "CREATE MATERIALIZED VIEW second.public.theirs AS SELECT 1": RELATION,
    "CREATE TABLE theirs (id int)": RELATION,
}


async def main(c):
    conn, where, lost = await connect(c, 1), [f"--url={c.url(1)}", f"{c.root}/backup"], []
    await conn.q(SETUP)
    await conn.q("CREATE DATABASE second")
    await conn.q("SET leasegrid.database = '*'")
    assert cli("backup", *where)[0] == 0
    # As a pipe, the file passes its check, and then holds the load up until it turns out empty.
    pipe = Path(c.root, "backup/slow/00000.parquet")
    rows = pipe.read_bytes()
    pipe.unlink()
    os.mkfifo(pipe)
    for make, place in CASES.items():
        await conn.q(CLEAR)
        await conn.q("DROP DATABASE IF EXISTS second")
        with subprocess.Popen([BIN, "restore", *where], stderr=subprocess.PIPE, text=True) as restore:
            try:
                pipe.write_bytes(rows)
                while not await conn.q("SELECT 1 FROM pg_class WHERE relname = 't'"):
                    assert restore.poll() is None, restore.stderr.read()
                await conn.q(make)
                pipe.write_bytes(b"")
                print(said := restore.communicate(timeout=60)[1])
            finally:
                restore.kill()
        assert "the restore failed" in said
        if not await conn.q(f"SELECT 1 FROM {place}"):
            lost.append(make)
    got = lost, await conn.q("SELECT relname FROM pg_class WHERE relname = 't'")
    return verdict("nothing lost, and the last restore's table dropped", got, got == ([], []))


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
