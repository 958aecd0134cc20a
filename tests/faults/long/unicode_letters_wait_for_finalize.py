"""Until an upgrade from 0.5.0 ($LEASEGRID_V5) is finalized, nothing is stored or sent that 0.5.0 cannot read. Afterwards
a new database knows the letters beyond ASCII, and the earlier ones still do not."""

import asyncio
import os
import sys

import cluster as nodes
import psycopg
from lib import ask, cluster, verdict

NEW, nodes.BIN = nodes.BIN, os.environ["LEASEGRID_V5"]
TOO_EARLY = [
    "CREATE DATABASE early LOCALE 'C.UTF-8'",
    "ALTER DATABASE during LC_CTYPE 'C.UTF-8'",
    "CREATE TABLE early (name text COLLATE pg_c_utf8)",
    "SELECT lower(name COLLATE pg_c_utf8) FROM t",
    "CREATE FUNCTION early() RETURNS int LANGUAGE sql AS 'SELECT 1'",
    "CREATE TYPE early AS (a int)",
]


def lowered(c, node, database):
    with psycopg.connect(c.url(node), dbname=database) as db:
        return db.execute("SELECT lower('É')").fetchone()[0]


async def upgrade(c, *ids):
    for node in ids:
        c.kill(node)
        c.start(node)
        await asyncio.sleep(1)
        assert not (problems := c.wait_healthy(60)), problems


async def main(c):
    assert not await ask(c, 1, "CREATE TABLE t (name text); INSERT INTO t SELECT 'É' FROM generate_series(1, 600)")
    nodes.BIN = NEW
    await upgrade(c, 1, 2, 3)
    assert not await ask(c, 1, "CREATE DATABASE during")
    got = [all(["0A000" in await ask(c, 1, sql) for sql in TOO_EARLY]), lowered(c, 6, "during")]
    got += await ask(c, 1, "SET leasegrid.workers = 6; SELECT DISTINCT lower(name) FROM t WHERE name ~* 'É'")
    await upgrade(c, 4, 5, 6)
    assert (said := nodes.cli("finalize", "--dir", c.dir(1)))[0] == 0, said
    await asyncio.sleep(2)
    assert not await ask(c, 1, "CREATE DATABASE later")
    got += [lowered(c, 6, database) for database in ("leasegrid", "during", "later")]
    expected = [True, "É", ["É"], "É", "É", "é"]
    return verdict(expected, got, got == expected)


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
