"""The first statement of a REPEATABLE READ block inserts orders 1 and 5 with DO NOTHING, and skips 5, which is there.
While it waits behind LOCK TABLE on their parent, another client deletes order 5. The block must then see both orders,
as in PostgreSQL, or fail. In the control it waits behind a row lock."""

import asyncio
import os
import sys

from lib import ask, connect, verdict
from shared import shared_cluster

LOCK = "SELECT FROM accounts FOR UPDATE" if os.environ.get("CONTROL") == "1" else "LOCK TABLE accounts"
STEPS = "INSERT INTO orders VALUES (1, 2), (5, 2) ON CONFLICT DO NOTHING; SELECT id FROM orders ORDER BY id"


async def main(c):
    locker = await connect(c, 1)
    await locker.q("CREATE TABLE accounts (id int PRIMARY KEY, n int)")
    await locker.q("CREATE TABLE orders (id int PRIMARY KEY, account int REFERENCES accounts)")
    await locker.q("INSERT INTO accounts VALUES (1, 0), (2, 0); INSERT INTO orders VALUES (5, 2)")
    await locker.q(f"BEGIN; {LOCK}; UPDATE accounts SET n = 1 WHERE id = 1")
    block = asyncio.create_task(ask(c, 2, f"BEGIN ISOLATION LEVEL REPEATABLE READ; {STEPS}; COMMIT"))
    await asyncio.sleep(1)
    delete = asyncio.create_task(ask(c, 3, "DELETE FROM orders WHERE id = 5"))
    await asyncio.wait([delete], timeout=1)
    await locker.q("COMMIT")
    got, _ = await asyncio.gather(block, delete)
    return verdict("orders 1 and 5, or 40001", got, got == [["1"], ["5"]] or "40001" in got)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(asyncio.wait_for(main(c), 60)))
