"""A right is revoked through a node that cannot reach one other, and that dies as soon as a third goes by the new
catalog. The one that it could not reach must then go by the new catalog too. In the control it reaches all."""

import asyncio
import os
import sys

import psycopg
from firewall import cut, install
from lib import ask, cluster, verdict


async def log_in(c, node):
    host, port = c.addr(node)
    return await psycopg.AsyncConnection.connect(f"postgresql://ann:pw@{host}:{port}/leasegrid", autocommit=True)


async def read(conn):
    try:
        await conn.execute("SELECT k FROM t WHERE k = 1")
        return "allowed"
    except psycopg.Error as e:
        return e.sqlstate


async def main():
    install()
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1") as c:
        setup = "CREATE TABLE t (k int PRIMARY KEY); CREATE ROLE ann LOGIN PASSWORD 'pw'; GRANT SELECT ON t TO ann"
        assert await ask(c, 1, setup) == []
        owners = {int(node) for [node] in await ask(c, 1, "SELECT owner FROM leasegrid.tablets")}
        changer, told, untold = sorted(set(c.members) - owners)[-3:]
        first, second = [await log_in(c, node) for node in (told, untold)]
        assert await read(second) == "allowed"
        cut([] if os.environ.get("CONTROL") == "1" else [(changer, untold)])
        change = asyncio.create_task(ask(c, changer, "REVOKE SELECT ON t FROM ann"))
        while await read(first) == "allowed":
            await asyncio.sleep(0.01)
        await asyncio.sleep(0.1)
        c.kill(changer)
        got = await read(second)
        change.cancel()
        return verdict("42501 from the second node too", got, got == "42501")


sys.exit(asyncio.run(main()))
