"""A transaction copies a table and then writes it. Each page of its feed is read through another node."""

import asyncio
import itertools
import json
import sys

from lib import connect, verdict
from shared import shared_cluster


async def main() -> int:
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        db, *readers = [await connect(c, n) for n in (1, 2, 3)]
        await db.q("CREATE TABLE t (id int PRIMARY KEY, n int) WITH (keep_changes = '1 hour')")
        await db.q("INSERT INTO t SELECT 2 * g, g FROM generate_series(1, 20000) g")
        cursor = json.loads(str(await db.one("SELECT leasegrid_feed('t')")).split("\n")[-1])["cursor"]
        await db.q(
            """BEGIN; ALTER TABLE t ALTER n TYPE bigint; UPDATE t SET n = 0 WHERE id % 3 = 0; DELETE FROM t WHERE id % 7 = 0;
            INSERT INTO t SELECT g, 1 FROM generate_series(-99, 41000, 10) g; COMMIT"""
        )
        expected = [("c", {"id": int(id), "n": int(n)}) for id, n in await db.q("SELECT * FROM t ORDER BY id")]
        await db.q("UPDATE t SET n = 5 WHERE id = 2")
        expected, got = [("t", None), *expected, ("u", {"id": 2, "n": 5})], []
        for reader in itertools.cycle(readers):
            page = await reader.one(f"SELECT leasegrid_feed('t', '{cursor}')")
            *lines, mark = map(json.loads, str(page).split("\n"))
            got += [(line["op"], line["after"]) for line in lines if "op" in line]
            cursor = mark["cursor"]
            if mark["caught_up"]:
                break
        return verdict(f"{len(expected)} changes, in key order", len(got), got == expected)


sys.exit(asyncio.run(main()))
