"""An acquire of a range or of several keys waits in line. Its client tries again with the same request_id, through
another node. The first try is granted, and the retry goes on waiting for its own lease until it fails with 55P03.
A retry for one key gets the token. It takes no fault."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL")


async def code(conn, sql):
    try:
        return await conn.q(sql) or conn.tag
    except PgError as e:
        return e.code


async def main():
    with shared_cluster("--memory-mib 400") as c:
        rival, first, retry = [await connect(c, n) for n in (1, 2, 3)]
        await rival.q("CREATE TABLE t (id int PRIMARY KEY)")
        forms = "lease_acquire_range('t', 1, 5, {})", "lease_acquire('t', i, {}) FROM generate_series(1, 2) i"
        got = []
        for form in ["lease_acquire('t', 1, {})"] * 2 if CONTROL else forms:
            acquire = "SELECT " + form.format("ttl => '1 min', wait => '3 s', attach => false, request_id => 'job'")
            await rival.q("SELECT lease_acquire('t', 1, ttl => '1 min')")
            tries = []
            for conn in first, retry:
                tries.append(asyncio.create_task(code(conn, acquire)))
                await asyncio.sleep(0.3)
            await rival.q("SELECT lease_release()")
            got.append(await asyncio.gather(*tries))
            await rival.q("SELECT lease_revoke_range('t', 0, 9)")
        return verdict("the same tokens for both tries", got, all(a == b and isinstance(a, list) for a, b in got))


sys.exit(asyncio.run(main()))
