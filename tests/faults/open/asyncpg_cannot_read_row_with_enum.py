"""asyncpg reads a table's whole rows, one of whose columns is an enum."""

import asyncio
import os
import sys

import asyncpg
import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))

with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute("CREATE TYPE mood AS ENUM ('calm')")
    db.execute(f"CREATE TABLE t (id int, mood {'text' if CONTROL else 'mood'}); INSERT INTO t VALUES (1, 'calm')")

    async def read():
        own = await asyncpg.connect(c.url(2))
        try:
            return [tuple(row) for row in await own.fetchval("SELECT array_agg(t) FROM t")]
        except asyncpg.InternalClientError as error:
            return str(error)
        finally:
            await own.close()

    got = asyncio.run(read())
sys.exit(verdict([(1, "calm")], got, got == [(1, "calm")]))
