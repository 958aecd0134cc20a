"""A transaction loads one table and writes a row of another, whose log is lost before the first knows how it ended.
The loaded table cannot tell whether it was acknowledged, and rolls it back. So `accept-loss` must name that table
first, as it does for a small write, and save the rows to a file.

With CONTROL=1 the transaction inserts 1,000 rows, which are no load."""

import asyncio
import json
import os
import re
import signal
import sys

from lib import ask, cluster, connect, verdict
from loss import accept_loss, until_lost

ROWS = 1000 if os.environ.get("CONTROL") == "1" else 110_000
TABLES = [f"t{n}" for n in range(24)]


async def attempt():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 12) as c:
        assert await ask(c, 1, "; ".join(f"CREATE TABLE {name} (k int PRIMARY KEY)" for name in TABLES)) == []
        rows = await ask(c, 1, "SELECT table_name, owner, stores FROM leasegrid.tablets")
        tablets = {name: (int(owner), set(map(int, stores.strip("{}").split(",")))) for name, owner, stores in rows}
        _, catalog = tablets.pop("(catalog)")
        doomed = max(tablets, key=lambda name: (tablets[name][0] not in catalog, len(tablets[name][1] - catalog)))
        owner, stores = tablets[doomed]
        lost = [owner, *sorted(stores - {owner}, key=catalog.__contains__)[:2]]
        spared = next(name for name, (node, group) in tablets.items() if node not in lost and not group >= set(lost))
        via = min(set(c.members) - set(lost))
        conn, reader = await connect(c, via), await connect(c, via)
        await conn.q(f"BEGIN; INSERT INTO {doomed} VALUES (7); INSERT INTO {spared} SELECT generate_series(1, {ROWS})")

        # Its owner must seem to have got the commit, or that would simply fail.
        c.signal(owner, signal.SIGSTOP)
        commit = asyncio.create_task(conn.q("COMMIT"))
        await asyncio.sleep(0.3)
        c.kill(*lost)
        await asyncio.sleep(5)
        assert await reader.q(f"SELECT k FROM {spared} WHERE k = 0") == []
        read = asyncio.create_task(reader.q(f"SELECT k FROM {spared} WHERE k = {ROWS}"))
        await asyncio.sleep(2)
        if read.done():  # Only a key of an undecided write makes it wait.
            await asyncio.gather(commit, return_exceptions=True)
            return None
        print(said := accept_loss(c, via))
        ended, _ = outcomes = await asyncio.gather(commit, read, return_exceptions=True)
        print("COMMIT, and the read that waited:", outcomes)
        count, is_named = await ask(c, via, f"SELECT count(*) FROM {spared}"), f'"{spared}"' in said
        # The log may open once nobody waits for the three disks, even if another is lost. The commit then just fails.
        is_spared = f'table "{doomed}"' not in said.partition("Given up")[2] and "error:" not in said
        is_undone = count == await ask(c, via, f"SELECT count(*) FROM {doomed}") == [["0"]]
        if is_spared and is_undone and str(ended).startswith("40001"):
            return None
        lines = [json.loads(line) for file in re.findall(r"\S+\.jsonl", said) for line in open(file)]
        saved = [(line["table"], line["row"]) for line in lines if "row" in line]
        is_saved = saved == [(spared, {"k": str(k)}) for k in range(1, ROWS + 1)]
        # The load's own files may have had three shards on the lost disks.
        is_lost = any("unreadable" in line for line in lines) and ROWS > 1000
        got = f"named: {is_named}; saved: {len(saved)}; unreadable: {is_lost}; rows: {count}"
        is_right = is_named and (is_saved or is_lost) or count == [[str(ROWS)]]
        return verdict(f"{spared} is named and saved, or keeps its rows", got, is_right)


sys.exit(until_lost(attempt))
