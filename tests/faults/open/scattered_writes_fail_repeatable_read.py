"""While a REPEATABLE READ transaction is open, others write the rows with even keys, which is enough for the tablet to flush, and then it
moves. Nobody has written row 5001, so the transaction may update it. The control moves nothing."""

import asyncio
import os
import sys

from cluster import cli
from lib import cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"
OWNER = "SELECT owner FROM leasegrid.tablets WHERE table_name = 't' AND start_key IS NULL"


async def main():
    with cluster() as c:
        a, b = await connect(c, 1), await connect(c, 2)
        await a.q("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT generate_series(1, 90000)")
        await a.q("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM t")
        await b.q("UPDATE t SET n = 1 WHERE id % 2 = 0")
        if not CONTROL:
            owner = await b.q(OWNER)
            assert (said := cli("drain", owner[0][0], "--no-wait", "--dir", c.dir(1)))[0] == 0, said
            while await b.q(OWNER) == owner:
                await asyncio.sleep(0.05)
        try:
            updated = await a.q("UPDATE t SET n = 2 WHERE id = 5001 RETURNING n")
        except PgError as error:
            updated = error.code
        return verdict([["2"]], updated, updated == [["2"]])


sys.exit(asyncio.run(main()))
