"""A node is suspended for about a second, as a virtual machine can be, so that its monotonic clock misses the pause.
Meanwhile one row is inserted, and then a load brings back a key that was deleted just before. A query that is sent to
that node after the load was acknowledged must see the key. Instead it finds no row.

With CONTROL=1 a small INSERT brings the key back. Needs cc."""

import asyncio
import os
import signal
import subprocess
import sys
import time

from cluster import cli
from lib import cluster, connect, verdict

ROWS, NODE = 1000 if os.environ.get("CONTROL") == "1" else 110_000, 8
# Takes the seconds that a file gives off the monotonic clock, and adds them to waits for a time of that clock.
SUSPEND = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
static volatile long none, *missed = &none;
__attribute__((constructor)) static void begin(void) {
    missed = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("MISSED"), O_RDONLY), 0);
}
int clock_gettime(clockid_t id, struct timespec *now) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    long seconds, result;
    do { seconds = *missed; result = real(id, now); } while (seconds != *missed);
    if (id == CLOCK_MONOTONIC) now->tv_sec -= seconds;
    return result;
}
long syscall(long n, long a, long b, long c, long d, long e, long f) {
    static long (*real)(long, ...);
    if (!real) real = dlsym(RTLD_NEXT, "syscall");
    struct timespec until;
    if (n == SYS_futex && (b & ~FUTEX_PRIVATE_FLAG) == FUTEX_WAIT_BITSET && d) {
        until = *(struct timespec *)d;
        until.tv_sec += *missed;
        d = (long)&until;
    }
    return real(n, a, b, c, d, e, f);
}
"""


async def read_after_suspension(c, missed, t):
    writer, loader, readers = await connect(c, 1), await connect(c, 1), [await connect(c, NODE) for _ in range(8)]
    await writer.q(f"CREATE TABLE {t} (id int PRIMARY KEY); INSERT INTO {t} VALUES ({ROWS})")
    await writer.q(f"CREATE TABLE uses_{t} (id int PRIMARY KEY, part int); INSERT INTO uses_{t} VALUES (7, {ROWS})")
    await writer.q(f"DELETE FROM {t} WHERE id = {ROWS}")
    await loader.q(f"BEGIN; INSERT INTO {t} SELECT generate_series(1, {ROWS})")
    query = f"SELECT p.id FROM uses_{t} u LEFT JOIN {t} p ON p.id = u.part WHERE u.id = 7"
    for reader in readers:
        assert await reader.one(query) is None

    c.signal(NODE, signal.SIGSTOP)
    stopped = time.monotonic()
    await asyncio.sleep(0.3)
    await writer.q(f"INSERT INTO {t} VALUES (0)")
    await loader.q("COMMIT")
    reads = [asyncio.create_task(reader.one(query)) for reader in readers]
    await asyncio.sleep(max(0.01, stopped + 1.15 - time.monotonic()))
    print(f"suspended for {time.monotonic() - stopped:.2f} s")
    seconds = int.from_bytes(os.pread(missed.fileno(), 8, 0), sys.byteorder) + int(time.monotonic() - stopped - 0.1)
    os.pwrite(missed.fileno(), seconds.to_bytes(8, sys.byteorder), 0)
    c.signal(NODE, signal.SIGCONT)
    return await asyncio.gather(*reads, return_exceptions=True)


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16") as c, open(f"{c.root}/missed", "w+b", buffering=0) as missed:
        library = f"{c.root}/suspend.so"
        missed.write(bytes(8))
        subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SUSPEND.encode(), check=True)
        c.kill(NODE)
        os.environ.update(LD_PRELOAD=library, MISSED=missed.name)
        c.start(NODE)
        del os.environ["LD_PRELOAD"]
        await asyncio.sleep(3)
        assert cli("drain", NODE, "--dir", c.dir(1))[0] == 0  # So that the commit does not wait for its shards.
        for turn in range(4):
            await asyncio.sleep(3)
            assert not c.wait_healthy(30)
            got = await read_after_suspension(c, missed, f"t{turn}")
            if None in got:
                break
        return verdict("every query finds the row, or fails", got, None not in got)


sys.exit(asyncio.run(main()))
