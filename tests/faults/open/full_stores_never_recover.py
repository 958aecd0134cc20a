"""Once the stores hold 2 GiB of untrimmed logs, the whole cluster stops for good, also after the cause has gone. A
restart frees nothing.

A store at that limit refuses every shard. But a log is trimmed only after a new record is saved, and a tablet is
reopened, or dropped, only by saving one too. No setting raises the limit.

An idle cluster gets there by itself whenever flushes fail for long enough, since every try logs a checkpoint. Here
one of seven nodes is being removed and another is away for 40 s. It returns, and the removal is cancelled. The
leases' long keys only make it quick. This needs about 30 GiB of memory and 14.5 GiB of disk."""

import asyncio
import os
import re
import sys
import time
import urllib.request

from cluster import cli
from lib import ask, cluster, memory, verdict

CONTROL = bool(os.environ.get("CONTROL"))
TABLES = 6


def held(c):
    """MiB of logs, for each store."""

    def one(i):
        try:
            text = urllib.request.urlopen(f"http://127.0.0.1:{c.port + 60 + i}/metrics", timeout=3).read().decode()
            return int(float(re.search(r"^leasegrid_log_bytes (\S+)", text, re.M)[1])) >> 20
        except OSError:
            return 0

    return {i: one(i) for i in c.running()}


async def spare_the_machine(c):
    peak = 0
    while (now := sum(memory(c).values())) < 38000:
        c.peak = peak = max(peak, now)
        await asyncio.sleep(0.1)
    print("the nodes have taken 37 GiB, and are killed")
    c.stop()


async def probe(c):
    got = await asyncio.gather(
        *(
            ask(c, 1, sql, 8)
            for sql in (
                "INSERT INTO other SELECT max(k) + 1 FROM other",
                "SELECT count(*) > 0 FROM other",
                "DROP TABLE IF EXISTS big",
            )
        )
    )
    print("  an insert, a query and DROP TABLE:", got, "\n  MiB of logs:", await asyncio.to_thread(held, c))
    print("  status:", str((await asyncio.to_thread(c.status, 1))["problems"] or "healthy")[:420])
    return got[:2] == [[], [["t"]]]


async def main():
    with cluster("--memory-mib 8192 --row-cache-mib 8", 7) as c:
        guard = asyncio.create_task(spare_the_machine(c))
        await ask(c, 1, "CREATE TABLE other (k int PRIMARY KEY); INSERT INTO other VALUES (1)")
        await ask(c, 1, "CREATE TABLE big AS SELECT g, md5(g::text) FROM generate_series(1, 300000) g")
        for n in range(TABLES):
            await ask(c, 1, f"CREATE TABLE t{n} (k text PRIMARY KEY)")
            await ask(
                c,
                1,
                f"SELECT lease_acquire('t{n}', g || repeat('x', 3900), 'shared', ttl => '1h') FROM generate_series(1, 2500) g",
            )
        assert not c.wait_healthy(60)
        for n in range(TABLES):
            assert [] == await ask(c, 1, f"INSERT INTO t{n} VALUES ('a row to flush')")
        print(cli("remove", 7, "--no-wait", "--dir", c.dir(1))[1].splitlines()[0])
        c.kill(6)
        began = time.monotonic()
        while (
            max((await asyncio.to_thread(held, c)).values()) < (500 if CONTROL else 2048)
            and time.monotonic() < began + 150
        ):
            await asyncio.sleep(1)
        print(f"{time.monotonic() - began:.0f} s later, with no client, MiB of logs:", held(c))
        await asyncio.sleep(2)
        c.start(6)
        print("node 6 returns.", (await asyncio.to_thread(cli, "drain", "--cancel", 7, "--dir", c.dir(1)))[1].strip())
        await asyncio.sleep(15)
        works = await probe(c)
        if not works:
            print("node 5 restarts")
            c.kill(5), c.start(5)
            await asyncio.sleep(20)
            works = await probe(c)
        assert not guard.done(), "no verdict"
        print("peak memory in MiB:", c.peak)
        return verdict("the cluster takes writes again", "it does" if works else "it does not", works)


sys.exit(asyncio.run(main()))
