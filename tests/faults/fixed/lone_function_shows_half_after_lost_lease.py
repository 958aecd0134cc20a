"""A connection holds a row's lease, and calls a function outside a block. The function reads that row, waits, and reads
another. Meanwhile the lease runs out, and another client moves money between the two. The call returns a total that
never was, where it should fail with 55L01.

CONTROL=1 makes the call inside a block."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY, balance int);
INSERT INTO accounts VALUES (1, 100), (2, 100);
CREATE FUNCTION total() RETURNS int LANGUAGE plpgsql AS $$
DECLARE first int; second int;
BEGIN
    SELECT balance INTO first FROM accounts WHERE id = 1;
    PERFORM pg_sleep(6);
    SELECT balance INTO second FROM accounts WHERE id = 2;
    RETURN first + second;
END $$
"""


async def main(c):
    holder, other = await connect(c, 1), await connect(c, 2)
    await other.q(SCHEMA)
    await holder.q("SELECT lease_acquire('accounts', 1, ttl => '2s')")
    if CONTROL:
        await holder.q("BEGIN")
    call = asyncio.create_task(holder.one("SELECT total()"))
    # This waits until the lease has run out.
    await other.q("UPDATE accounts SET balance = CASE id WHEN 1 THEN 50 ELSE 150 END WHERE id IN (1, 2)")
    try:
        got = await call
    except PgError as error:
        got = error.code
    return verdict("55L01, or 200", got, got in ("55L01", "200"))


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
