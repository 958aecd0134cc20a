"""A statement that reads a row through a function, and then waits for that row's lease, returns or saves what it read
before the grant. So it overwrites the last holder's update. The same read without a function gives 40001.

CONTROL=1 reads the table itself."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
SCHEMA = """
CREATE TABLE stock (id int PRIMARY KEY, n int);
INSERT INTO stock VALUES (1, 0), (2, 0), (3, 0);
CREATE FUNCTION amount(item int) RETURNS int LANGUAGE sql AS 'SELECT n FROM stock WHERE id = item';
CREATE FUNCTION copied(item int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
    CREATE TEMP TABLE seen AS SELECT n FROM stock WHERE id = item; RETURN (SELECT n FROM seen); END $$;
CREATE FUNCTION item(item int) RETURNS SETOF stock STABLE LANGUAGE sql AS 'SELECT * FROM stock WHERE id = item'
"""
AMOUNT = "(SELECT n FROM stock WHERE id = 1)" if CONTROL else "amount(1)"
COPIED = "(SELECT n FROM stock WHERE id = 3)" if CONTROL else "copied(3)"
ITEM = "stock WHERE id = 2" if CONTROL else "item(2)"
# Each with its key, and the one number that it may return once the holder has added 100.
CASES = [
    (
        1,
        f"""WITH old AS (SELECT {AMOUNT} AS n), held AS (SELECT lease_acquire('stock', 1, wait => '60s', ttl => '60s'))
        UPDATE stock SET n = old.n + 1 FROM old, held WHERE id = 1 RETURNING stock.n""",
        "101",
    ),
    (2, f"SELECT n, lease_acquire('stock', 2, wait => '60s', ttl => '60s') FROM {ITEM}", "100"),
    (3, f"SELECT {COPIED}, lease_acquire('stock', 3, wait => '60s', ttl => '60s')", "100"),
]


async def main(c):
    holder, watcher, wrong = await connect(c, 1), await connect(c, 3), []
    await holder.q(SCHEMA)
    for key, sql, right in CASES:
        await holder.q(f"SELECT lease_acquire('stock', {key}, ttl => '60s')")
        other = await connect(c, 2)
        waiter = asyncio.create_task(other.one(sql))
        while not waiter.done() and not await watcher.q("SELECT FROM leasegrid.leases WHERE NOT granted"):
            await asyncio.sleep(0.05)
        await holder.q(f"UPDATE stock SET n = n + 100 WHERE id = {key} RETURNING lease_release()")
        try:
            got = await waiter
        except PgError as error:
            got = error.code
        saved = await watcher.one(f"SELECT n FROM stock WHERE id = {key}")
        print(f"row {key}: the statement gave {got}, and the row has {saved}")
        if got not in (right, "40001", "0A000") or int(saved) < 100:
            wrong.append(key)
    return verdict("the holder's 100 is seen, or 40001", f"it was missed in rows {wrong}", not wrong)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
