"""During a rolling upgrade, a feed's reader is in the middle of the rows of a table that ALTER TABLE has copied. Its next
call goes to a node that still runs 0.6.0 ($LEASEGRID_V6), which must not send the copied rows again.

With CONTROL=1 the next calls go to another upgraded node.
"""

import asyncio
import json
import os
import sys

import cluster as nodes
from lib import cluster, connect, verdict

NEW, nodes.BIN = nodes.BIN, os.environ["LEASEGRID_V6"]
ROWS = 20000


async def main() -> int:
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        nodes.BIN = NEW
        for node in (1, 2):
            c.kill(node)
            c.start(node)
            assert not (problems := c.wait_healthy(60)), problems
        db, other = await connect(c, 1), await connect(c, 2 if os.environ.get("CONTROL") else 3)
        await db.q("CREATE TABLE t (id int PRIMARY KEY, n int) WITH (keep_changes = '1 hour')")
        await db.q(f"INSERT INTO t SELECT g, g FROM generate_series(1, {ROWS}) g")
        cursor = json.loads(str(await db.one("SELECT leasegrid_feed('t')")).split("\n")[-1])["cursor"]
        await db.q("ALTER TABLE t ALTER n TYPE bigint")
        ids = []
        for reader in [db] + [other] * 50:
            page = await reader.one(f"SELECT leasegrid_feed('t', '{cursor}')")
            *lines, mark = map(json.loads, str(page).split("\n"))
            ids += [line["after"]["id"] for line in lines if line.get("op") == "c"]
            cursor = mark["cursor"]
            if mark["caught_up"]:
                break
        got = f"{len(ids)} inserts of {len(set(ids))} rows"
        return verdict(f"{ROWS} inserts of {ROWS} rows", got, ids == list(range(1, ROWS + 1)))


sys.exit(asyncio.run(main()))
