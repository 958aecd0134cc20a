"""No column of a domain that rejects NULL ever holds one. A copy of an outer join has the base type, and once the column
has the domain, every write of a NULL fails with 23502, wherever it comes from."""

import asyncio
import sys

from lib import ask, verdict
from shared import shared_cluster

PADDED = "SELECT g, n FROM generate_series(1, 2) g LEFT JOIN t ON id = g"
SETUP = f"""CREATE DOMAIN given AS int NOT NULL; CREATE TABLE t (id int PRIMARY KEY, n given);
    INSERT INTO t VALUES (1, 1); CREATE TABLE padded AS {PADDED}; CREATE MATERIALIZED VIEW kept AS {PADDED}"""
TYPE = "SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'padded'::regclass AND attnum = 2"
WRITES = [
    "ALTER TABLE padded ALTER n TYPE given",
    "UPDATE t SET n = NULL",
    "UPDATE t SET n = (SELECT n FROM t WHERE id = 2)",
    f"INSERT INTO t {PADDED} WHERE g = 2",
    "INSERT INTO t SELECT * FROM kept WHERE g = 2",
    "INSERT INTO t SELECT 2, lag(n) OVER () FROM t",
    f"INSERT INTO t {PADDED} ON CONFLICT (id) DO UPDATE SET n = excluded.n",
    f"MERGE INTO t USING ({PADDED}) p ON id = g WHEN NOT MATCHED THEN INSERT VALUES (g, p.n)",
]


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        assert await ask(c, 1, SETUP) == []
        got = await ask(c, 1, TYPE), [sql for sql in WRITES if "23502" not in await ask(c, 1, sql)]
        return verdict("integer, and no write that passes", got, got == ([["integer"]], []))


sys.exit(asyncio.run(main()))
