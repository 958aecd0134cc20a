"""Only keys that are written are held to 4 KiB. A key that is merely looked up may have many megabytes, and a busy
tablet picks its split point from the keys that were asked for. So a role with only SELECT can put such a key into
the cluster's map, which the voters save and every node copies."""

import asyncio
import os
import sys
import time

import psycopg
from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"
SIZE = 100 if CONTROL else int(os.environ.get("SIZE", 3_000_000))


def read(c, node, sql, begin, end, pause):
    time.sleep(begin)
    with psycopg.connect(
        host="127.0.0.1",
        port=c.addr(node)[1],
        user="reader",
        password="pw",
        dbname="leasegrid",
        sslmode="disable",
        options="-c statement_timeout=3s",
    ) as conn:
        while time.monotonic() < end:
            conn.pgconn.exec_(sql.encode())
            time.sleep(pause)


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 32", 8) as c:
        await ask(c, 1, "CREATE USER reader PASSWORD 'pw'")
        for table in ("t1", "t2", "t3", "t4", "t5", "t6"):  # the samples decide, so it may take another try
            await ask(c, 1, f"CREATE TABLE {table} (k text PRIMARY KEY); GRANT SELECT ON {table} TO reader")
            short = "".join(f"SELECT * FROM {table} WHERE k = '{key}';" for key in "aaazz" * 20)
            long, end = f"SELECT * FROM {table} WHERE k = repeat('m', {SIZE})", time.monotonic() + 10
            await asyncio.gather(
                *(asyncio.to_thread(read, c, node, short, 1, end, 0) for node in (1, 2, 3, 4, 5, 6)),
                *(asyncio.to_thread(read, c, node, long, 0, end, 0.02) for node in (7, 8)),
            )
            longest = int((await ask(c, 1, "SELECT coalesce(max(length(start_key)), 0) FROM leasegrid.tablets"))[0][0])
            if longest >= SIZE:
                break
        sizes = [os.path.getsize(f"{c.dir(i)}/control/journal") >> 20 for i in range(1, 6)]
        return verdict(
            "no tablet starts at a key over 4 KiB",
            f"the longest has {longest} bytes; voters' journals {sizes} MiB",
            longest < 5000,
        )


sys.exit(asyncio.run(main()))
