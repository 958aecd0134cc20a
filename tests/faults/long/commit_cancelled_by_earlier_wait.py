"""A NOWAIT fails behind a savepoint, so the node tells the owners to fail that transaction's waiting requests. That
notice queues behind another client's large write, and the COMMIT overtakes it. The COMMIT must succeed."""

import asyncio
import collections
import os
import sys
import time

from lib import cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL")


async def write_large_rows(conn, key):
    while True:
        try:
            await conn.q(f"INSERT INTO big VALUES ({key}, repeat('x', 2000000)) ON CONFLICT (id) DO NOTHING")
        except PgError:
            await asyncio.sleep(0.1)


async def work(conn, table, ends, until):
    while time.monotonic() < until and set(ends) <= {"COMMIT"}:
        await conn.q(f"BEGIN; UPDATE {table} SET n = n + 1 WHERE id = 1; SAVEPOINT s")
        await asyncio.sleep(1.1)  # Its tablet must then save a new ceiling, so the commit waits there for a moment.
        try:
            await conn.q(f"SELECT 1 FROM taken WHERE id = {2 if CONTROL else 1} FOR SHARE NOWAIT")
        except PgError as e:
            assert e.code == "55P03", e
        try:
            await conn.q("ROLLBACK TO s; COMMIT")
            ends[conn.tag] += 1
        except PgError as e:
            ends[str(e)] += 1


async def main():
    with cluster("--memory-mib 400 --threads 1") as c:
        admin = await connect(c, 1)
        await admin.q("CREATE TABLE big (id int PRIMARY KEY, body text)")
        await admin.q("CREATE TABLE taken (id int PRIMARY KEY); SELECT 1")
        for i in range(40):
            await admin.q(f"CREATE TABLE t{i} (id int PRIMARY KEY, n int); INSERT INTO t{i} VALUES (1, 0)")
        await admin.q("SELECT lease_acquire('taken', 1, ttl => '1 h')")
        owners = {name: int(node) for name, node in await admin.q("SELECT table_name, owner FROM leasegrid.tablets")}
        tables = [name for name in owners if name[1:].isdigit() and owners[name] == owners["big"]]
        node = owners["taken"]
        writers = [asyncio.create_task(write_large_rows(await connect(c, node), key)) for key in range(2)]
        ends, until = collections.Counter(), time.monotonic() + 20
        await asyncio.gather(*[work(await connect(c, node), table, ends, until) for table in tables])
        for writer in writers:
            writer.cancel()
        return verdict("only COMMIT", dict(ends), set(ends) == {"COMMIT"})


sys.exit(asyncio.run(main()))
