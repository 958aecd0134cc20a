"""One client replaces two shares of 50 by four of 25 in one transaction, by a DELETE and an INSERT. As it commits,
another marks all shares as paid. Those that it marks must add up to 100, or be none, as for PostgreSQL's waiter. In the
control the table has an index, so that each commit is prepared first."""

import asyncio
import os
import sys

from lib import connect, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
REPLACE = "DELETE FROM shares; INSERT INTO shares SELECT g, 100 / {0} FROM generate_series(1, {0}) g"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        writer, payer = await connect(c, 1), await connect(c, 2)
        await writer.q("CREATE TABLE shares (id int PRIMARY KEY, percent int, paid boolean DEFAULT false)")
        if CONTROL:
            await writer.q("CREATE INDEX ON shares (percent)")
        torn = []
        for turn in range(60):
            await writer.q(REPLACE.format(2))
            await writer.q(f"BEGIN; {REPLACE.format(4)}")
            commit = asyncio.create_task(writer.q("COMMIT"))
            await asyncio.sleep(turn % 3 / 1000)
            rows = await payer.q("UPDATE shares SET paid = true RETURNING percent")
            await commit
            if sum(int(percent) for (percent,) in rows) not in (0, 100):
                torn.append(rows)
        return verdict("no half of a transaction in 60 rounds", f"{len(torn)}, such as {torn[:1]}", not torn)


sys.exit(asyncio.run(main()))
