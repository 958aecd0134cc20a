"""The earlier user's COMMIT has reached the leased row's tablet and not yet another, when lease_use takes the lease over.
It must wait for that commit. Otherwise the new user would find no payment in the other table, and the order would be
paid twice. One link loses its packets for a moment, and the client tries again through another node, as it would
after a timeout. (Needs root, for a private network namespace with nftables.)"""

import asyncio
import os
import sys

from firewall import cut, install
from lib import ask, cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL")


async def outcome(conn, sql):
    try:
        await conn.q(sql)
        return conn.tag
    except PgError as e:
        return e.code


async def pay_once(conn, token):
    """All but the COMMIT. Returns how many payments it found."""
    await conn.q(f"BEGIN; SELECT lease_use('orders', 1, {token})")
    found = int(await conn.one("SELECT count(*) FROM payments WHERE order_id = 1"))
    if not found:
        await conn.q("INSERT INTO payments (order_id) VALUES (1)")
    return found


install()


async def main():
    with cluster("--memory-mib 400 --threads 1") as c:
        await ask(c, 1, "CREATE TABLE orders (id int PRIMARY KEY)")
        await ask(c, 1, "CREATE TABLE payments (order_id int, id bigserial, PRIMARY KEY (order_id, id))")
        owners = {name: int(node) for name, node in await ask(c, 1, "SELECT table_name, owner FROM leasegrid.tablets")}
        assert owners["orders"] != owners["payments"], owners
        one, other = [n for n in reversed(c.members) if n not in owners.values()][:2]
        first, second = await connect(c, one), await connect(c, other)
        token = await first.one("SELECT lease_acquire('orders', 1, ttl => '1 min', attach => false)")
        await pay_once(first, token)
        cut([] if CONTROL else [(one, owners["payments"])])
        commit = asyncio.create_task(outcome(first, "COMMIT"))
        await asyncio.sleep(0.2)
        retry = asyncio.create_task(pay_once(second, token))
        await asyncio.wait([retry], timeout=0.5)
        cut([])
        found = await retry
        ends = [await commit, await outcome(second, "COMMIT")]
        paid = await first.one("SELECT count(*) FROM payments")
        return verdict("1 payment", f"{paid}: the second try found {found}, and the two ended with {ends}", paid == "1")


sys.exit(asyncio.run(main()))
