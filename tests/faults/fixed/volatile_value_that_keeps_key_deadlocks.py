"""Two transactions each add an order, and then update its user, giving it a unique token unless it has one. It has one,
so no key changes, and both must commit as in PostgreSQL. In the control the token is a constant."""

import asyncio
import os
import sys

from lib import connect, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def main(c):
    one, other = await connect(c, 1), await connect(c, 1)
    await one.q("CREATE TABLE users (id int PRIMARY KEY, token text UNIQUE, n int)")
    await one.q("CREATE TABLE orders (owner int REFERENCES users)")
    await one.q("INSERT INTO users VALUES (1, 'a', 0)")
    for db in one, other:
        await db.q("BEGIN; INSERT INTO orders VALUES (1)")
    new = "'b'" if CONTROL else "gen_random_uuid()::text"
    update = f"UPDATE users SET token = coalesce(token, {new}), n = n + 1 WHERE id = 1; COMMIT"
    got = await asyncio.gather(one.q(update), other.q(update), return_exceptions=True)
    return verdict("both commit", got, got == [[], []])


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
