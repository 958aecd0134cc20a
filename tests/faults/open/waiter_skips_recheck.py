"""At READ COMMITTED a waiter is meant to test the new row again, volatile conditions included. Unless it names its
rows by key, it does so only if a column that the condition reads now compares as different. So after waiting for an
update of another column, a condition on clock_timestamp() is not tested again, and a bid is accepted after its
deadline. Nor is a condition tested again whose column changed to an 'equal' value, such as the interval 30 days to
1 month."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        a, b = await connect(c, 1), await connect(c, 2)
        await a.q(
            "CREATE TABLE lots (id int PRIMARY KEY, name text UNIQUE, bid int, closes timestamptz, term interval)"
        )

        async def case(holder, waiter):
            await a.q("DELETE FROM lots; INSERT INTO lots VALUES (1, 'vase', 0, now() + '2 s', '30 days')")
            await a.q("BEGIN; " + holder)
            # The control names the row by its key.
            waiting = asyncio.create_task(b.q(waiter % ("id = 1" if CONTROL else "name = 'vase'")))
            await asyncio.sleep(3)
            await a.q("COMMIT")
            await waiting
            return verdict("no row is written, as in PostgreSQL", b.tag, b.tag.endswith(" 0"))

        bad = await case(
            "UPDATE lots SET bid = 5", "UPDATE lots SET bid = bid + 10 WHERE %s AND clock_timestamp() < closes"
        )
        bad += await case(
            "UPDATE lots SET term = '1 month'", "DELETE FROM lots WHERE %s AND date '2020-02-01' + term = '2020-03-02'"
        )
        return int(bad > 0)


sys.exit(asyncio.run(main()))
