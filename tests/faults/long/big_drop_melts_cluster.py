"""One DROP TABLE of a few hundred tiny tables (as a test suite's clean-up, or a failed `restore`, sends) succeeds.
Then, with no fault and no client, control stops answering, so that CREATE TABLE and `restore` fail, and every
node's memory grows far past --memory-mib."""

import asyncio
import os
import sys
import time

from lib import ask, cluster, connect, memory, verdict

CONTROL = os.environ.get("CONTROL")  # Drops them ten at a time.
TABLES = int(os.environ.get("TABLES", 650))


async def main():
    with cluster("--memory-mib 512 --row-cache-mib 16") as c:
        conn = await connect(c, 1)
        for first in range(0, TABLES, 10):
            await conn.q(
                ";".join(f"CREATE TABLE t{n} (id int PRIMARY KEY, a text UNIQUE)" for n in range(first, first + 10))
            )
        await asyncio.sleep(3)
        print("MiB before:", memory(c))
        step = 10 if CONTROL else TABLES
        for first in range(0, TABLES, step):
            await conn.q("DROP TABLE " + ", ".join(f"t{n}" for n in range(first, first + step)))
        dropped = time.monotonic()
        await asyncio.sleep(5)
        for n in range(100):
            got = await ask(c, 2, f"CREATE TABLE after{n} (a int)", 10)
            print(f"{time.monotonic() - dropped:.0f} s:", got, memory(c), "load", round(os.getloadavg()[0]))
            if got == [] or time.monotonic() - dropped > 40 or max(memory(c).values()) > 900:
                break
        return verdict("CREATE TABLE works within 40 s of the DROP", got, got == [])


sys.exit(asyncio.run(main()))
