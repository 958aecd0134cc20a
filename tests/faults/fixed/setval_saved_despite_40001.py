"""setval fails with 40001, which always means that nothing was saved, and yet it has set the sequence back. Its
node hears nothing from the others for 20 s, so the outcome is unknown, and the code turns that 40003 into 40001.
Other clients are then given numbers that were given before. (Needs root, for a private network namespace with
nftables.)"""

import asyncio
import os
import sys
import time

from firewall import cut, install
from lib import ask, cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL")


async def outcome(conn, sql):
    try:
        return await conn.one(sql)
    except PgError as e:
        return e.code


install()


async def main():
    with cluster("--memory-mib 512 --row-cache-mib 32 --threads 1") as c:
        await ask(c, 1, "CREATE SEQUENCE s")
        owners = {int(row[0]) for row in await ask(c, 1, "SELECT owner FROM leasegrid.tablets")}
        deaf, other = [n for n in reversed(c.members) if n not in owners][:2]
        conn = await connect(c, deaf)
        await conn.q("SELECT setval('s', 1000), nextval('s')")
        cut([] if CONTROL else [(n, deaf) for n in c.members if n != deaf])
        began = time.monotonic()
        said = await outcome(conn, "SELECT setval('s', 5)")
        cut([])
        after = int((await ask(c, other, "SELECT nextval('s')"))[0][0])
        got = f"setval answered {said} after {time.monotonic() - began:.0f} s, and the next value is {after}"
        return verdict(
            "5 and then 6, or 40003, or an error and then over 1001", got, said in ("5", "40003") or after > 1001
        )


sys.exit(asyncio.run(main()))
