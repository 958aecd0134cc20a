"""With ten workers on eight nodes, the two nodes that have two each receive no more of a shuffle than the others."""

import asyncio
import statistics
import sys

from lib import connect, verdict
from shared import shared_cluster

ROWS = 400_000
SHUFFLE = f"SELECT count(*) FROM (SELECT DISTINCT md5(g::text) FROM generate_series(1, {ROWS}) g) s"


async def received(conn):
    return dict(await conn.q("SELECT node, sum(exchange_bytes_received) FROM leasegrid.links GROUP BY node"))


async def main(c):
    conn = await connect(c, 1)
    before = await received(conn)
    await conn.q("SET leasegrid.workers = 10")
    answer = await conn.q(SHUFFLE)
    await conn.q("RESET leasegrid.workers")
    shares = sorted(int(total) - int(before.get(node, 0)) for node, total in (await received(conn)).items())
    is_even = shares[-1] < 1.4 * statistics.median(shares)
    return verdict(f"{ROWS} rows, and even bytes", f"{answer}, and {shares}", answer == [[str(ROWS)]] and is_even)


with shared_cluster("--memory-mib 256 --row-cache-mib 16") as c:
    sys.exit(asyncio.run(main(c)))
