"""Each way of claiming jobs with SKIP LOCKED waits for each kind of lock on their table, held or awaited, and then gets its
jobs. Beside leases on all of the rows it finds none, at once."""

import asyncio
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

NEXT = "SELECT id FROM {t} WHERE state = 'ready' ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"
CLAIMS = [
    NEXT,
    f"UPDATE {{t}} SET state = 'taken' WHERE id = ({NEXT}) RETURNING id",
    "SELECT id FROM {t} WHERE id = 1 FOR UPDATE SKIP LOCKED",
    "SELECT id FROM {t} WHERE id < 2 FOR UPDATE SKIP LOCKED",
]
TABLE_LOCKS = [
    "ALTER TABLE {t} ADD tries int",
    "LOCK TABLE {t}",
    "LOCK TABLE {t} NOWAIT",
    "LOCK TABLE {t} IN EXCLUSIVE MODE",
    "LOCK TABLE {t} IN SHARE MODE",
]
ROW_LOCKS = [
    "SELECT FROM {t} FOR UPDATE",
    "SELECT FROM {t} FOR SHARE",
    "UPDATE {t} SET state = state",
    "DELETE FROM {t}",
]
WAITING = "SELECT count(*) FROM pg_stat_activity WHERE pid = {} AND wait_event_type = 'Lock'"


async def outcome(conn, sql):
    try:
        return await conn.q(sql)
    except PgError as error:
        return error.code


async def begin(conn, watcher, sql):
    """Returns once it has ended or waits."""
    pid = await conn.one("SELECT pg_backend_pid()")
    task = asyncio.create_task(outcome(conn, sql))
    while not task.done() and await watcher.one(WAITING.format(pid)) == "0":
        await asyncio.sleep(0.02)
    return task


async def case(c, t, lock, claim, end, is_awaited):
    locker, worker, busy = conns = [await connect(c, node) for node in (1, 2, 3)]
    if is_awaited:
        await busy.q(f"BEGIN; SELECT FROM {t} WHERE id = 3 FOR UPDATE")
    locking = await begin(locker, busy, "BEGIN; " + lock.format(t=t))
    if not is_awaited:
        await locking
    claiming = asyncio.create_task(outcome(worker, claim.format(t=t)))
    await asyncio.wait([claiming], timeout=0.5 if lock in TABLE_LOCKS else 20)
    await busy.q("ROLLBACK")
    await locking
    await locker.q(end)
    got = await claiming
    for conn in conns:
        conn.close()
    return None if got == ([["1"]] if lock in TABLE_LOCKS else []) else (lock, claim, end, is_awaited, got)


async def main(c):
    cases = [(lock, claim, end, False) for lock in TABLE_LOCKS for claim in CLAIMS for end in ("COMMIT", "ROLLBACK")]
    cases += [("LOCK TABLE {t}", claim, "COMMIT", True) for claim in CLAIMS]
    cases += [(lock, claim, "ROLLBACK", False) for lock in ROW_LOCKS for claim in CLAIMS]
    admin = await connect(c, 1)
    for n in range(len(cases)):
        await admin.q(f"CREATE TABLE t{n} (id int PRIMARY KEY, state text)")
        await admin.q(f"INSERT INTO t{n} VALUES (1, 'ready'), (2, 'ready'), (3, 'ready')")
    # Changes of definitions take turns.
    runs = {case(c, f"t{n}", *own): "ALTER" in own[0] for n, own in enumerate(cases)}
    wrong = [await run for run, alters in runs.items() if alters]
    wrong += await asyncio.gather(*(run for run, alters in runs.items() if not alters))
    wrong = [own for own in wrong if own]
    return verdict("no wrong case", wrong, not wrong)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
