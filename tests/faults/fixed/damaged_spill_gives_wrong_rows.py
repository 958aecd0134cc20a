"""One node's disk gives back a wrong bit of what a query has spilled to it. The query must answer rightly, or fail.
Instead a sort and a join each return values that were never written, and CREATE TABLE AS saves them.

A spill has no name, so it is damaged through the node's /proc/PID/fd. With CONTROL=1 the byte is left as it was."""

import asyncio
import contextlib
import glob
import os
import sys

from lib import ask, cluster, verdict

FLIP = 0 if os.environ.get("CONTROL") == "1" else 1
ROWS, NODE, MARK = 600_000, 1, b"pay 1000 to "
QUERIES = {
    "sort": "SELECT note FROM t ORDER BY md5(note) OFFSET 1",
    "join": "SELECT greatest(a.note, b.note) AS note FROM t a JOIN t b ON b.id = a.next",
}


async def rot(c):
    """Flips one bit in each file that the node spills."""
    done = set()
    while True:
        for path in glob.glob(f"/proc/{c.procs[NODE].pid}/fd/*"):
            with contextlib.suppress(OSError):
                name = os.readlink(path)
                if name.startswith(f"{c.dir(NODE)}/spill/") and name not in done:
                    with open(path, "r+b", buffering=0) as file:
                        if (at := file.read(1 << 20).find(MARK)) >= 0:
                            os.pwrite(file.fileno(), bytes([ord("1") ^ 8 * FLIP]), at + 4)
                            done.add(name)
        await asyncio.sleep(0.002)


async def main():
    with cluster("--memory-mib 256 --query-memory-mib 32 --threads 1") as c:
        assert await ask(c, NODE, "CREATE TABLE t (id int PRIMARY KEY, next int, note text)") == []
        note = f"'{MARK.decode()}' || repeat(md5(i::text), 8)"
        assert await ask(c, NODE, f"INSERT INTO t SELECT i, i + 1, {note} FROM generate_series(1, {ROWS}) i", 120) == []
        amounts = "SELECT left(note, 8), count(*) FROM {} GROUP BY 1 ORDER BY 1"
        tries = {name: amounts.format(f"({query}) q") for name, query in QUERIES.items()}
        tries["saved"] = f"CREATE TABLE copy AS {QUERIES['join']}; {amounts.format('copy')}"
        wrong = []
        for name, sql in tries.items():
            rotting = asyncio.create_task(rot(c))
            got = await ask(c, NODE, f"SET leasegrid.workers = 0; {sql}", 120)
            rotting.cancel()
            print(f"{name}: {got}")
            if isinstance(got, list) and [amount for amount, _ in got] != ["pay 1000"]:
                wrong.append(name)
        return verdict("every row says 'pay 1000', or the query fails", f"wrong rows from {wrong}", not wrong)


sys.exit(asyncio.run(main()))
