"""One node of twelve runs a twentieth of the time, so that queries go round it. A dealt scan and a join must count each row once,
recent ones too, also when another node is paused or killed meanwhile. It needs an idle machine."""

import asyncio
import signal
import sys

from lib import cluster, connect, verdict

SLOW, ROWS = 12, 400_000
SCAN = "SELECT count(*), sum(id), sum(v) FROM t WHERE md5(repeat(note, 20)) <> ''"
JOIN = "SELECT count(*), sum(a.id), sum(b.v) FROM t a JOIN t b ON b.id = a.other WHERE a.note <> ''"


async def stutter(c):
    while True:
        c.signal(SLOW, signal.SIGSTOP)
        await asyncio.sleep(0.04)
        c.signal(SLOW, signal.SIGCONT)
        await asyncio.sleep(0.002)


async def main(c):
    conn = await connect(c, 1)
    await conn.q(f"""CREATE TABLE t (id int PRIMARY KEY, other int, v int, note text);
        INSERT INTO t SELECT g, g::int8 * 7919 % {ROWS} + 1, 1, repeat(md5(g::text), 4) FROM generate_series(1, {ROWS}) g""")
    await conn.q(f"UPDATE t SET v = 2 WHERE id IN (SELECT generate_series(100, {ROWS}, 100))")
    await conn.q("SET leasegrid.workers = 15; SET leasegrid.joins_in_place = off")
    expected = [[str(ROWS), str(ROWS * (ROWS + 1) // 2), str(ROWS + ROWS // 100)]]
    answers = [await conn.q(SCAN), await conn.q(JOIN)]

    fault = asyncio.create_task(stutter(c))
    answers += [await conn.q(sql) for sql in [SCAN, JOIN] * 3]

    for sql, strike in (SCAN, lambda: c.freeze(5)), (JOIN, lambda: c.kill(7)):
        running = asyncio.create_task(conn.q(sql))
        await asyncio.sleep(0.05)
        strike()
        answers.append(await running)
        c.signal(5, signal.SIGCONT)
    fault.cancel()
    wrong = [answer for answer in answers if answer != expected]
    return verdict("no wrong answer", wrong, not wrong)


with cluster("--segment-kib 16 --split-kib 1024 --load-tasks 24 --memory-mib 512 --threads 1", 12) as c:
    sys.exit(asyncio.run(main(c)))
