"""An index gives the rows that a scan does, in every session, also if a backup brought it with a call that is not
immutable. A generated column reads an abbreviation as its writer does, as in PostgreSQL 18."""

import asyncio
import sys

from lib import connect, verdict
from shared import shared_cluster

DAY = "(at AT TIME ZONE 'CST')::date"
UNFINISHED = "stage < enum_last(NULL::stage)"


async def main(c):
    db = await connect(c, 1)
    await db.q(f"""
        CREATE TYPE stage AS ENUM ('new', 'shipped');
        CREATE TABLE t (id int PRIMARY KEY, at timestamptz, day date GENERATED ALWAYS AS ({DAY}) STORED, n int, stage stage);
        INSERT INTO t (id, at, n, stage) VALUES (1, '2026-03-01 01:00+00', 7, 'new');
        CREATE INDEX by_day ON t (({DAY}));
        CREATE INDEX recent ON t (n) WHERE at >= '2026-03-01 03:00+00'""")
    await db.q(f"SET LOCAL leasegrid.restoring = on; CREATE INDEX unfinished ON t (n) WHERE {UNFINISHED}")
    got = [
        "by_day" in str(await db.q(f"EXPLAIN SELECT id FROM t WHERE {DAY} = '2026-03-01'")),
        "unfinished" in str(await db.q(f"EXPLAIN SELECT id FROM t WHERE n = 7 AND {UNFINISHED}")),
    ]
    await db.q("SET TimeZone = 'Asia/Shanghai'")
    got += [
        await db.one(f"SELECT count(*) FROM t WHERE {DAY} = '2026-03-01'"),
        await db.one("SELECT count(*) FROM t WHERE n = 7 AND at >= timestamp '2026-03-01' AT TIME ZONE 'CST'"),
        await db.q(f"UPDATE t SET n = 8 WHERE {DAY} = '2026-03-01' RETURNING id"),
    ]
    await db.q("DROP INDEX by_day, recent, unfinished")
    got.append(await db.one("UPDATE t SET at = '2026-03-01 02:00+00' WHERE id = 1 RETURNING day"))
    await db.q("DROP TYPE stage CASCADE")
    expected = [True, False, "1", "1", [["1"]], "2026-03-01"]
    return verdict(expected, got, got == expected)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
