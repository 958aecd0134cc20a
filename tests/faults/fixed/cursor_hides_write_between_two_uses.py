"""A connection uses a pooled lease in two transactions, and another user writes between them. A held cursor must then show that
write, or give 40001, however the connection comes back to the lease. Its own writes between its uses must not fail the cursor."""

import asyncio
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

ACQUIRE = "SELECT lease_acquire('{0}', 3, ttl => '1 min', request_id => 'pool', attach => {1})"
# What the connection sends after the write, before it fetches.
WAYS_BACK = {
    "use": ["{use}"],
    "use_after_fetch_without_it": ["{use}; COMMIT", "FETCH c", "{use}"],
    "acquire_by_name": ["BEGIN; {acquire}"],
}


async def fetch_after(c, table, way_back, is_own_write):
    a, b = await connect(c, 1), await connect(c, 2)
    await a.q(f"CREATE TABLE {table} (id int PRIMARY KEY, n int); INSERT INTO {table} VALUES (1, 0), (2, 0), (3, 0)")
    token = await a.one(ACQUIRE.format(table, "false"))
    use = f"BEGIN; SELECT lease_use('{table}', 3, {token})"
    await a.q(f"DECLARE c CURSOR WITH HOLD FOR SELECT n FROM {table} ORDER BY id")
    await a.q(f"{use}; FETCH c; COMMIT")
    await (a if is_own_write else b).q(f"{use}; UPDATE {table} SET n = 5 WHERE id = 3; COMMIT")
    for sql in way_back:
        await a.q(sql.format(use=use, acquire=ACQUIRE.format(table, "true")))
    try:
        return (await a.q("FETCH ALL c"))[-1][0]
    except PgError as error:
        return error.code


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        other = {name: await fetch_after(c, f"other_{name}", way, False) for name, way in WAYS_BACK.items()}
        own = {name: await fetch_after(c, f"own_{name}", way, True) for name, way in WAYS_BACK.items()}
        is_right = set(other.values()) <= {"5", "40001"} and set(own.values()) == {"0"}
        return verdict("5 or 40001 after another's write, and 0 after its own", (other, own), is_right)


sys.exit(asyncio.run(main()))
