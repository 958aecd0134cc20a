"""A write under a token waits behind a migration, and is then planned again. It is saved, whether its row's owner or its
session runs it. But if another connection has used the token meanwhile, it must fail and leave that one the lease."""

import asyncio
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

USE = "SELECT lease_use('{t}', 1, {token})"
WRITE = f"WITH held AS ({USE}) UPDATE {{t}} SET status = 'first' FROM held WHERE id "
WAITING = "SELECT count(*) FROM pg_stat_activity WHERE pid = {} AND wait_event_type = 'Lock'"


async def outcome(conn, sql):
    try:
        await conn.q(sql)
        return "ok"
    except PgError as error:
        return error.code


async def case(c, t, keys, has_later_user):
    first, admin, later = [await connect(c, node) for node in (1, 2, 3)]
    await admin.q(f"CREATE TABLE {t} (id int PRIMARY KEY, status text); INSERT INTO {t} VALUES (1, 'packed')")
    token = await first.one(f"SELECT lease_acquire('{t}', 1, ttl => '60s', attach => false)")
    pid = await first.one("SELECT pg_backend_pid()")
    await admin.q(f"BEGIN; ALTER TABLE {t} ADD note text")
    write = asyncio.create_task(outcome(first, WRITE.format(t=t, token=token) + keys))
    while not write.done() and await later.one(WAITING.format(pid)) == "0":
        await asyncio.sleep(0.02)
    if has_later_user:
        await later.q("BEGIN; " + USE.format(t=t, token=token))
    await admin.q("COMMIT")
    got = [await write]
    if has_later_user:
        got.append(await outcome(later, f"UPDATE {t} SET status = 'later' WHERE id = 1; COMMIT"))
    await outcome(later, f"ROLLBACK; SELECT lease_release('{t}', 1, {token})")
    return [*got, await admin.one(f"SELECT status FROM {t}")]


async def main(c):
    cases = [(keys, has_later_user) for keys in ("= 1", "IN (1, 2)") for has_later_user in (False, True)]
    got = [await case(c, f"t{n}", *own) for n, own in enumerate(cases)]
    expected = [["ok", "first"], ["55L01", "ok", "later"]] * 2
    return verdict(expected, got, got == expected)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
