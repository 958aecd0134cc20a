"""A cursor locks the orders without lines, with SKIP LOCKED. Before it comes to order 2, that key passes to an order
with a line, in each of several ways. The cursor must not give that one. Nor may it fail if only other keys change
hands. The control has no SKIP LOCKED."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
EMPTY = "SELECT id FROM orders WHERE id > 0 AND NOT EXISTS (SELECT FROM lines WHERE of = id) ORDER BY id FOR UPDATE"
LEAVE, DELETE = "UPDATE orders SET id = 9 WHERE id = 2", "DELETE FROM orders WHERE id <= 2"
ARRIVE = "UPDATE orders SET id = 2 WHERE id = 3"
FILL = "INSERT INTO orders SELECT generate_series({first}, 2)"
SHIFT = "UPDATE orders SET id = id - 1"
MERGE = """MERGE INTO orders USING (VALUES (2), (7)) AS given (n) ON id = n
    WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (2)"""
# Each has the lowest id. A commit names 1,024 keys at most, and the largest changes are loads.
WAYS = {
    "moved": (1, f"{LEAVE}; {ARRIVE}"),
    "moved by two transactions": (1, f"{LEAVE}; COMMIT; BEGIN; {ARRIVE}"),
    "moved after a delete": (1, f"{DELETE}; {ARRIVE}"),
    "inserted after a move": (1, f"{LEAVE}; INSERT INTO orders VALUES (2)"),
    "shifted": (1, SHIFT),
    "merged": (1, MERGE),
    "many reinserted": (-1100, f"{DELETE}; {FILL}"),
    "many shifted": (-1100, SHIFT),
    "shifted by a load": (-160_000, SHIFT),
}


async def fetch_after(a, b, first, change):
    await a.q("CREATE TABLE orders (id int PRIMARY KEY, note text); CREATE TABLE lines (of int PRIMARY KEY)")
    await a.q(f"{FILL.format(first=first)}; INSERT INTO orders VALUES (3); INSERT INTO lines VALUES (3)")
    await a.q(f"BEGIN; DECLARE c CURSOR FOR {EMPTY} {'' if CONTROL else 'SKIP LOCKED'}")
    await b.q(f"BEGIN; {change.format(first=first)}; COMMIT")
    try:
        got = await a.q("FETCH ALL FROM c")
    except PgError as error:
        got = error.code
    await a.q("ROLLBACK")
    await a.q("DROP TABLE orders, lines")
    return got


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        a, b, wrong = await connect(c, 1), await connect(c, 2), {}
        for way, (first, change) in WAYS.items():
            got = await fetch_after(a, b, first, f"{change}; UPDATE lines SET of = 2")
            if got not in ([["1"]], "40001"):
                wrong[way] = got
        if not CONTROL:
            got = await fetch_after(a, b, -5, f"{SHIFT} WHERE id < 0; UPDATE orders SET note = 'new'")
            if got != [["1"], ["2"]]:
                wrong["others shifted"] = got
        return verdict("no wrong answer", wrong, not wrong)


sys.exit(asyncio.run(main()))
