"""In a block, a query locks two accounts FOR SHARE. It has the first, and waits for the second, when the first one's
owner dies. The second one's holder then moves 10 between them, and commits. The query must fail, or show balances that
add up to 200. In the control the query is alone in its transaction."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, verdict

BEGIN = "" if os.environ.get("CONTROL") else "BEGIN;"
QUERY = "SELECT c.balance, s.balance FROM checking c JOIN savings s USING (id) FOR SHARE"
OWNER = "SELECT owner FROM leasegrid.tablets WHERE table_name = '{}'"


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16") as c:
        for table in "checking", "savings":
            await ask(c, 1, f"CREATE TABLE {table} (id int PRIMARY KEY, balance int)")
            await ask(c, 1, f"INSERT INTO {table} VALUES (1, 100)")
        first, second = [int((await ask(c, 1, OWNER.format(table)))[0][0]) for table in ("checking", "savings")]
        assert first != second, "the tables were meant to have different owners"
        node = next(n for n in c.members if n != first)
        mover = await connect(c, node)
        await mover.q("BEGIN; UPDATE savings SET balance = balance + 10 WHERE id = 1")
        audit = asyncio.create_task(ask(c, node, f"{BEGIN} {QUERY}", 60))
        while not await mover.q("SELECT FROM leasegrid.leases WHERE NOT granted"):
            assert not audit.done(), audit.result()
            await asyncio.sleep(0.05)
        c.kill(first)
        await mover.q("UPDATE checking SET balance = balance - 10 WHERE id = 1; COMMIT")
        got = await audit
        return verdict("90 and 110, or 40001", got, got == [["90", "110"]] or "40001" in got)


sys.exit(asyncio.run(main()))
