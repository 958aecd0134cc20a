"""A commit deletes one row, and three lost disks make `accept-loss` roll it back. The line that it saves in
`rows-TIME.jsonl` must say which row that was, in values that SQL takes. The key has an enum and an `inet`.

With CONTROL=1 those two columns are text."""

import asyncio
import json
import os
import re
import signal
import sys
from pathlib import Path

from lib import ask, cluster, connect, verdict
from loss import accept_loss, until_lost

KEY = "state text, ip text" if os.environ.get("CONTROL") else "state state, ip inet"
TABLES = [f"t{n}" for n in range(24)]


async def attempt():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 12) as c:
        create = "; ".join(f"CREATE TABLE {name} ({KEY}, PRIMARY KEY (state, ip))" for name in TABLES)
        assert await ask(c, 1, f"CREATE TYPE state AS ENUM ('allowed', 'barred'); {create}") == []
        rows = await ask(c, 1, "SELECT table_name, owner, stores FROM leasegrid.tablets")
        tablets = {name: (int(owner), set(map(int, stores.strip("{}").split(",")))) for name, owner, stores in rows}
        _, catalog = tablets.pop("(catalog)")
        doomed = max(tablets, key=lambda name: (tablets[name][0] not in catalog, len(tablets[name][1] - catalog)))
        owner, stores = tablets[doomed]
        lost = [owner, *sorted(stores - {owner}, key=catalog.__contains__)[:2]]
        spared = next(name for name, (node, group) in tablets.items() if node not in lost and not group >= set(lost))
        via = min(set(c.members) - set(lost))
        conn = await connect(c, via)
        await conn.q(f"INSERT INTO {spared} VALUES ('barred', '10.0.0.1')")
        await conn.q(f"BEGIN; INSERT INTO {doomed} VALUES ('allowed', '10.0.0.2'); DELETE FROM {spared}")

        # Its owner must seem to have got the commit, or that would simply fail.
        c.signal(owner, signal.SIGSTOP)
        commit = asyncio.create_task(conn.q("COMMIT"))
        await asyncio.sleep(0.3)
        c.kill(*lost)
        await asyncio.sleep(5)
        print(said := accept_loss(c, via))
        await asyncio.gather(commit, return_exceptions=True)
        lines = [line for file in re.findall(r"\S+\.jsonl", said) for line in Path(file).read_text().splitlines()]
        deletions = [line for line in lines if json.loads(line).get("row", "") is None]
        if not deletions:
            return None
        is_named = all("barred" in line and "10.0.0.1" in line for line in deletions)
        return verdict("a line that names barred and 10.0.0.1", deletions, is_named)


sys.exit(until_lost(attempt))
