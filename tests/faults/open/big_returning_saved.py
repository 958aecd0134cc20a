"""A one-row UPDATE whose RETURNING list comes to over 256 MiB is saved, but its client is told 54000, which
promises that nothing was."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, verdict, watched

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with cluster("--memory-mib 2048 --row-cache-mib 32", 8) as c:
        conn = await connect(c, 1)
        await conn.q("CREATE TABLE t (id int PRIMARY KEY, n int, v text)")
        await conn.q("INSERT INTO t VALUES (1, 0, repeat('a', 15000000))")
        owner = int(await conn.one("SELECT owner FROM leasegrid.tablets WHERE table_name = 't'"))
        node, copies = owner % 8 + 1, 2 if CONTROL else 18
        answer, _ = await watched(
            c, ask(c, node, "UPDATE t SET n = n + 1 WHERE id = 1 RETURNING " + ", ".join(["v"] * copies), 60), 4000
        )
        failed = isinstance(answer, str)
        n = await ask(c, node, "SELECT n FROM t WHERE id = 1")
        return verdict(
            'rows and n = 1, or an error that means "not saved" and n = 0',
            f"{answer if failed else 'rows'}; n = {n}",
            n == [["0" if failed else "1"]] or failed and "40003" in answer,
        )


sys.exit(asyncio.run(main()))
