"""Nodes of 0.5.0 ($LEASEGRID_V5) and of this release agree on Vancouver's time, in gateways, owners and workers. All take
the newer rules at finalize, also in open sessions. The changelog's query finds each definition that names such a zone."""

import asyncio
import os
import re
import sys
from pathlib import Path

import cluster as nodes
from lib import cluster, connect, verdict

NEW, nodes.BIN = nodes.BIN, os.environ["LEASEGRID_V5"]
CHANGELOG = (Path(__file__).parents[3] / "CHANGELOG.md").read_text()
FIND = re.search(r"```sql\n([^`]*Vancouver[^`]*)```", CHANGELOG)[1]
SCHEMA = """
    CREATE TABLE t (id int PRIMARY KEY, at timestamptz CHECK (at AT TIME ZONE 'canada/pacific' > '2000-1-1'), wall timestamp,
        day date GENERATED ALWAYS AS ((at AT TIME ZONE 'Africa/Casablanca')::date) STORED);
    CREATE TABLE u (at timestamptz, zone text);
    CREATE INDEX named ON u ((at AT TIME ZONE 'America/Edmonton'));
    CREATE INDEX computed ON u (date_trunc('day', at, zone));
    CREATE INDEX wrapped ON u ((at AT TIME
        ZONE zone));
    CREATE INDEX quoted ON u ("timezone"(zone, at));
    CREATE INDEX fixed ON u (at) WHERE at > '2027-01-09 12:00 America/Vancouver';
    CREATE INDEX unaffected ON u ((at AT TIME ZONE 'UTC'));
    CREATE MATERIALIZED VIEW m AS SELECT at AT TIME ZONE 'America/Winnipeg' FROM u;
    INSERT INTO t (id, at) SELECT generate_series(1, 600), '2027-01-09 12:00+00'"""
HOURS = """SELECT DISTINCT extract(hour FROM at), extract(hour FROM at AT TIME ZONE 'America/Vancouver'),
    extract(hour FROM timestamptz '2027-01-09 12:00+00'), (SELECT extract(hour FROM wall) FROM t WHERE id = 1) FROM t"""


async def hours(sessions):
    got = set()
    for conn in sessions:
        await conn.q("UPDATE t SET wall = at WHERE id = 1")
        got.update(*await conn.q(HOURS))
    return got


async def main(c):
    await (await connect(c, 1)).q(SCHEMA)
    nodes.BIN, got = NEW, []
    for upgraded in (1, 2, 3), (4, 5, 6):
        for node in upgraded:
            c.kill(node)
            c.start(node)
            await asyncio.sleep(1)
            assert not (problems := c.wait_healthy(60)), problems
        sessions = [await connect(c, node) for node in c.members]
        for conn in sessions:
            await conn.q("SET TimeZone = 'America/Vancouver'; SET leasegrid.workers = 6")
        got.append((await hours(sessions), await sessions[0].q("SHOW leasegrid.tzdata")))
        got.append(sorted(name for _, name, _ in await sessions[-1].q(FIND)))
    assert (said := nodes.cli("finalize", "--dir", c.dir(1)))[0] == 0, said
    await asyncio.sleep(2)
    got.append((await hours(sessions), await sessions[0].q("SHOW leasegrid.tzdata")))
    before = [({"4"}, [["2025b"]]), ["computed", "day", "m", "named", "quoted", "t_at_check", "wrapped"]]
    expected = [*before, *before, ({"5"}, [["2026f"]])]
    return verdict(expected, got, got == expected)


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
