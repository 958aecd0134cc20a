"""Beside an open DELETE that is large enough for a load, writers wait for the unique values that it frees, and for no
others. After a large UPDATE has failed behind a savepoint, its transaction leases no more than it writes."""

import asyncio
import sys

from lib import ask, cluster, connect, verdict
from pg import PgError

ROWS = 120_000
IMPATIENT = "SET lock_timeout = '5 s'; "
# The row 900000 stays, and its values lie among those that go.
PASSING = {
    "INSERT INTO events VALUES (900001, 101, 1) ON CONFLICT DO NOTHING RETURNING id": [],
    "INSERT INTO events VALUES (900001, 101, 1) ON CONFLICT (a) DO UPDATE SET b = 103 RETURNING id": [["900000"]],
    "DELETE FROM events WHERE id = 900000 RETURNING b": [["103"]],
}
WAITING = [
    "INSERT INTO events VALUES (900002, 2, 2) RETURNING 1",
    "INSERT INTO events VALUES (900003, 4, 6) ON CONFLICT DO NOTHING RETURNING 1",
    "INSERT INTO events VALUES (900004, 8, 8) ON CONFLICT (a) DO UPDATE SET b = 0 RETURNING b / 8",
    "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT FROM events WHERE id = 0;"
    "INSERT INTO events VALUES (900005, 10, 10) ON CONFLICT (a) DO UPDATE SET b = 0 RETURNING b / 10; COMMIT",
]


async def main(c):
    purge, got = await connect(c, 1), []
    await purge.q("CREATE TABLE events (id int PRIMARY KEY, a int UNIQUE, b int UNIQUE)")
    await purge.q(f"INSERT INTO events SELECT g, 2 * g, 2 * g FROM generate_series(1, {ROWS}) g")
    await purge.q("INSERT INTO events VALUES (900000, 101, 101)")

    await purge.q("BEGIN; SAVEPOINT s")
    try:
        await purge.q(f"UPDATE events SET a = -a, b = -b + 0 / ({ROWS} - id) WHERE id + 0 <= {ROWS}")
    except PgError as error:
        got.append(error.code)
    await purge.q(f"ROLLBACK TO s; UPDATE events SET a = a WHERE id IN {tuple(range(100, 4000, 100))}")
    got.append(await ask(c, 2, IMPATIENT + "UPDATE events SET a = a WHERE id = 150 RETURNING id"))
    await purge.q(f"DELETE FROM events WHERE id BETWEEN 1 AND {ROWS}; ROLLBACK TO s")
    got.append(await ask(c, 2, IMPATIENT + "UPDATE events SET a = a WHERE id = 150 RETURNING id"))

    await purge.q(f"DELETE FROM events WHERE id <= {ROWS}")
    waiters = [asyncio.create_task(ask(c, 3, sql)) for sql in WAITING]
    got += [await ask(c, 2, IMPATIENT + sql) for sql in PASSING]
    await asyncio.sleep(0.5)
    await purge.q("COMMIT")
    got += await asyncio.gather(*waiters)
    expected = ["22012", [["150"]], [["150"]], *PASSING.values(), *[[["1"]]] * len(WAITING)]
    return verdict(expected, got, got == expected)


with cluster("--memory-mib 512 --row-cache-mib 16 --segment-kib 256", 6) as c:
    sys.exit(asyncio.run(main(c)))
