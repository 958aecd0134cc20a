"""Every node has gone from 0.4.0 ($LEASEGRID_V4) to this release, but the upgrade is not finalized. A FOR UPDATE cursor
over a join has given order 1 when another client makes a plain update of order 3. At READ COMMITTED it must give the
updated row, as 0.4.0 and PostgreSQL do. The control finalizes first."""

import asyncio
import os
import sys

import cluster as nodes
from lib import cluster, connect, verdict
from pg import PgError

NEW, nodes.BIN = nodes.BIN, os.environ["LEASEGRID_V4"]
QUERY = "SELECT n FROM orders o JOIN customers c ON c.id = customer ORDER BY o.id FOR UPDATE OF o"


async def main(c):
    c.stop()
    nodes.BIN = NEW
    for node in c.members:
        c.start(node)
    assert not (problems := c.wait_healthy(60)), problems
    await asyncio.sleep(2)
    if os.environ.get("CONTROL") == "1":
        assert (said := nodes.cli("finalize", "--dir", c.dir(1)))[0] == 0, said
    reader, writer = await connect(c, 1), await connect(c, 2)
    await writer.q("CREATE TABLE customers (id int PRIMARY KEY); INSERT INTO customers VALUES (1)")
    await writer.q("CREATE TABLE orders (id int PRIMARY KEY, customer int, n int)")
    await writer.q("INSERT INTO orders SELECT generate_series(1, 3), 1, 0")
    await reader.q(f"BEGIN; DECLARE c CURSOR FOR {QUERY}; FETCH c")
    await writer.q("UPDATE orders SET n = 1 WHERE id = 3")
    try:
        got = [int(n) for (n,) in await reader.q("FETCH ALL c")]
    except PgError as error:
        got = str(error)
    return verdict([0, 1], got, got == [0, 1])


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
