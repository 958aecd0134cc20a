"""With fewer workers than nodes, each node still scans its own files, and every kind of exchange gives the same rows."""

import asyncio
import re
import sys
import urllib.request

from lib import cluster, connect, verdict

ROWS = 200_000
SEARCH = "SELECT count(*) FROM t WHERE note LIKE '%zz%'"
QUERIES = [
    "SELECT count(*), sum(a.id::int8 * b.grp) FROM t a JOIN t b ON a.other = b.id WHERE a.note <> b.note",
    # A join filter; a broadcast; a hot key.
    "SELECT count(*), max(a.note) FROM t a JOIN t b ON a.other = b.id WHERE b.note LIKE 'a%'",
    "SELECT count(*), sum(g) FROM t JOIN generate_series(1, 50) g ON grp = g",
    "SELECT count(*), max(a.note || b.note) FROM t a LEFT JOIN t b ON a.hot = b.id",
    "SELECT grp, count(DISTINCT other) FROM t GROUP BY grp ORDER BY grp",
    # Sorted runs straight from the scans, and from above a shuffle.
    "SELECT id FROM t ORDER BY other, id",
    "SELECT other, count(*) FROM t GROUP BY other ORDER BY other",
    # One fragment with both a scan and a shuffle beneath it.
    """SELECT * FROM (SELECT count(*), sum(n) FROM (SELECT other FROM t UNION ALL SELECT a.id FROM t a JOIN t b ON a.other = b.id
       WHERE b.note < 'b' UNION ALL SELECT generate_series(1, 150000)) u (n)) s ORDER BY 1""",
]


def bulk_bytes(c):
    pages = [urllib.request.urlopen(f"http://127.0.0.1:{c.port + 2 * c.step + n}/metrics").read() for n in c.members]
    counts = re.findall(rb'^leasegrid_\w*sent_bytes\w*\{lane="exchange"\} (\d+)', b"\n".join(pages), re.M)
    assert counts
    return sum(map(int, counts))


async def main():
    with cluster("--segment-kib 1024", nodes=6) as c:
        conn = await connect(c, 4)
        await conn.q(f"""CREATE TABLE t (id int PRIMARY KEY, other int, grp int, hot int, note text);
            INSERT INTO t SELECT g, g::int8 * 7919 % {ROWS + 999}, g % 97, greatest(1, g * (g % 2)),
                md5(g::text) || md5('a' || g) || md5('b' || g) || md5('c' || g) || md5('d' || g) FROM generate_series(1, {ROWS}) g""")
        answers = []
        for workers in [1, 2, 5]:
            await conn.q(f"SET leasegrid.workers = {workers}")
            answers.append([await conn.q(sql) for sql in QUERIES])
        wrong = [sql for sql, alone, *shared in zip(QUERIES, *answers, strict=True) if shared != [alone, alone]]

        sent = []
        for workers in [1, 2]:
            await conn.q(f"SET leasegrid.workers = {workers}")
            before = bulk_bytes(c)
            await conn.q(SEARCH)
            sent.append(bulk_bytes(c) - before)
        got = f"{wrong} wrong; {sent[1]} bytes sent with two workers, and {sent[0]} with one"
        return verdict("none wrong, and under a third of the bytes", got, not wrong and 3 * sent[1] < sent[0])


sys.exit(asyncio.run(main()))
