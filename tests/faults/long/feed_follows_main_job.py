"""Under the main job, with faults, a load and a change of definition, a copy from a feed equals the shipments."""

import asyncio
import json
import subprocess
import sys
from pathlib import Path

from cluster import BIN, cli
from feed import Copy, follow, lines, run_steps, strike
from lib import ask, cluster, verdict

TABLE = "bench_shipments"
STEPS = [
    f"ALTER TABLE {TABLE} ADD COLUMN note text DEFAULT 'none'",
    f"UPDATE {TABLE} SET note = repeat(md5(id::text), 20)",
]


async def main():
    with cluster() as c:
        job = ["bench", "main-job", "--url", ",".join(map(c.url, c.members))]
        job += "--shipments 100000 --rate 2000 --connections 64 --long-leases 0 --warmup 0".split()
        cli(*job, "--seconds", 1, timeout=200)
        assert await ask(c, 1, f"ALTER TABLE {TABLE} SET (keep_changes = '1 hour')") == []
        path = Path(c.root, "lines")
        assert follow(c, [TABLE], path, "--once").wait() == 0
        reader, load = follow(c, [TABLE], path), subprocess.Popen([BIN, *job, "--reuse", "--seconds", "500"])
        stepping = asyncio.create_task(run_steps(c, STEPS))
        for fault in ["kill", "pause", "drain", "kill two", "pause"]:
            await asyncio.sleep(3)
            await strike(c, fault)
        await stepping
        for process in [load, reader]:
            assert process.poll() is None
            process.kill()
            process.wait()
        # This waits for the commits that were under way.
        assert await ask(c, 1, f"BEGIN; LOCK TABLE {TABLE}; COMMIT", 100) == []
        assert follow(c, [TABLE], path, "--once").wait() == 0
        copy = Copy()
        for line in lines(path):
            copy.apply(line)
        rows = [json.loads(row) for [row] in await ask(c, 1, f"SELECT to_json(t) FROM {TABLE} t ORDER BY id", 200)]
        print(copy.ops, await ask(c, 1, "SELECT count(*) FROM leasegrid.tablets"), "tablets")
        is_alike = copy.table(TABLE) == rows
        return verdict("the copy equals the table", is_alike, is_alike and copy.ops["u"] > 101_000)


sys.exit(asyncio.run(main()))
