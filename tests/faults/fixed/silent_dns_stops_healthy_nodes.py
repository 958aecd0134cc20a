"""Peers are given by name, two nodes die, and lookups of their names fail after 10 s. The six others must go on.
Each dial began a lookup every 100 ms, which used up the threads for disk work. In the control lookups fail at once."""

import asyncio
import os
import sys
import time

from lib import ask, verdict
from names import named_cluster

DEAD = [7, 8]
WAIT = 0 if os.environ.get("CONTROL") else 10
STATEMENTS = {
    "update": "UPDATE t SET v = 'x' WHERE k = {n}",
    "read": "SELECT v FROM t WHERE k = {n} + 99",
    "count": "SELECT count(v) FROM t",
    "create": "CREATE TABLE u{n} (k int PRIMARY KEY); DROP TABLE u{n}",
}


async def main(c):
    assert await ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY, v text)") == []
    for n in range(6):
        rows = f"SELECT g, repeat(md5(g::text), 20) FROM generate_series({n}0001, {n + 1}0000) g"
        assert await ask(c, 1, f"INSERT INTO t {rows}") == []
    await asyncio.sleep(8)
    for i in DEAD:
        c.answer(i, WAIT)
    c.kill(*DEAD)
    await asyncio.sleep(5)  # past the takeovers
    end, slowest, errors = time.monotonic() + 50, {}, set()

    async def repeat(what, sql):
        n = 0
        while time.monotonic() < end:
            n, began = n + 1, time.monotonic()
            answer = await ask(c, n % 6 + 1, sql.format(n=n * 397))
            slowest[what] = max(slowest.get(what, 0), round(time.monotonic() - began, 1))
            if isinstance(answer, str):
                errors.add(f"{what}: {answer[:70]}")
            await asyncio.sleep(0.5)

    await asyncio.gather(*(repeat(what, sql) for what, sql in STATEMENTS.items()))
    got = f"slowest {slowest}; errors {sorted(errors)}"
    return verdict("each statement is answered within 3 s", got, max(slowest.values()) < 3 and not errors)


with named_cluster() as c:
    sys.exit(asyncio.run(main(c)))
