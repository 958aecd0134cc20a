"""One node of twelve runs a third of the time. Idle nodes take its parts of a scan, and a join leaves it out from the start.
Answers stay right beside recent rows, also when a node is paused or killed meanwhile. It needs an idle machine."""

import asyncio
import re
import signal
import sys
import urllib.request

from lib import cluster, connect, verdict

SLOW, ROWS = 12, 200_000
SCAN = "SELECT count(*), sum(id), sum(v) FROM t WHERE md5(repeat(note, 20)) <> ''"
JOIN = "SELECT count(*), sum(a.id), sum(b.v) FROM t a JOIN t b ON b.id = a.other WHERE a.note <> ''"


async def stutter(c):
    while True:
        c.signal(SLOW, signal.SIGSTOP)
        await asyncio.sleep(0.03)
        c.signal(SLOW, signal.SIGCONT)
        await asyncio.sleep(0.015)


def rebuilt(c):
    pages = [
        urllib.request.urlopen(f"http://127.0.0.1:{c.port + 2 * c.step + n}/metrics").read() for n in range(1, SLOW)
    ]
    return sum(map(int, re.findall(rb"^leasegrid_reads_rebuilt_total (\d+)", b"\n".join(pages), re.M)))


async def main(c):
    conn = await connect(c, 1)
    await conn.q(f"""CREATE TABLE t (id int PRIMARY KEY, other int, v int, note text);
        INSERT INTO t SELECT g, g::int8 * 7919 % {ROWS} + 1, 1, repeat(md5(g::text), 4) FROM generate_series(1, {ROWS}) g""")
    await conn.q(f"UPDATE t SET v = 2 WHERE id IN (SELECT generate_series(100, {ROWS}, 100))")
    await conn.q("SET leasegrid.workers = 15; SET leasegrid.joins_in_place = off")
    expected = [[str(ROWS), str(ROWS * (ROWS + 1) // 2), str(ROWS + ROWS // 100)]]
    answers = [await conn.q(SCAN), await conn.q(JOIN)]

    fault, before = asyncio.create_task(stutter(c)), rebuilt(c)
    answers += [await conn.q(SCAN) for _ in range(3)]
    helped = rebuilt(c) - before
    plans = [await (await connect(c, node)).q(f"SET leasegrid.workers = 15; EXPLAIN {JOIN}") for node in range(2, 10)]
    left_out = sum(plan[-1][0].endswith("11 nodes") for plan in plans)
    answers += [await conn.q(JOIN) for _ in range(3)]

    for sql, strike in (SCAN, lambda: c.freeze(5)), (JOIN, lambda: c.kill(7)):
        running = asyncio.create_task(conn.q(sql))
        await asyncio.sleep(0.05)
        strike()
        answers.append(await running)
        c.signal(5, signal.SIGCONT)
    fault.cancel()
    wrong = [answer for answer in answers if answer != expected]
    got = f"{wrong} wrong, {helped} reads rebuilt, left out by {left_out} of 8"
    return verdict("none wrong, over 100, and by most", got, not wrong and helped > 100 and left_out > 4)


with cluster("--segment-kib 16 --split-kib 1024 --load-tasks 24 --memory-mib 512 --threads 1", 12) as c:
    sys.exit(asyncio.run(main(c)))
