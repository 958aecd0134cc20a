"""`follow` begins a new chain, and ends before that chain's backup is complete. A restore of the latest moment then fails, though
all moments of the earlier chain are still there, and `list` no longer shows them.

With CONTROL=1 no new chain is begun.
"""

import asyncio
import os
import subprocess
import sys

from cluster import BIN, cli
from lib import ask, cluster, verdict


async def main() -> int:
    with cluster("--memory-mib 256 --row-cache-mib 16 --segment-kib 1024", 6) as c:
        archive, url = f"{c.root}/archive", f"--url={c.url(1)}"

        async def follow_until(words: str) -> None:
            before = cli("archive", "list", archive)[1]
            follow = subprocess.Popen([BIN, "archive", "follow", archive, url, "--mib-per-second", "1"])
            try:
                async with asyncio.timeout(20):
                    while (said := cli("archive", "list", archive)[1]) == before or words not in said:
                        await asyncio.sleep(0.1)
            finally:
                follow.kill()
                follow.wait()

        assert await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)") == []
        await follow_until("any moment")
        # This is the quickest way to a gap. An absence of over --keep-minutes makes one too.
        assert cli("archive", "stop", archive, url)[0] == 0
        large = (
            "CREATE TABLE large AS SELECT md5(random()::text) || md5(random()::text) FROM generate_series(1, 800000)"
        )
        assert (done := await ask(c, 1, large)) == [], done
        if not os.environ.get("CONTROL"):
            await follow_until("")
        print(cli("archive", "list", archive)[1])
        print(cli("archive", "restore", archive, url, "--table", "t", "--as", "u")[1])
        got = await ask(c, 1, "SELECT id FROM u")
        return verdict([["1"]], got, got == [["1"]])


sys.exit(asyncio.run(main()))
