"""A subquery must not use the zone from before the set_config that precedes it, if that differs by row, or under LIMIT,
or in an UPDATE's SET. These forms may be refused. The control has no subqueries, and must be answered."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

HOUR = "to_char(to_timestamp(id), 'HH24')"
LATER = HOUR if os.environ.get("CONTROL") == "1" else f"(SELECT {HOUR} FROM t WHERE id = 2)"
SHIFTED = "right(set_config('timezone', {}, true) || " + LATER + ", 2)"
TOKYO = SHIFTED.format("'Asia/Tokyo'")
QUERIES = [
    f"SELECT {SHIFTED.format('zone')} FROM t WHERE id = 1",
    f"SELECT {TOKYO} FROM t LIMIT 1",
    f"UPDATE t SET zone = {TOKYO} WHERE id = 1 RETURNING zone",
]


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        made = "CREATE TABLE t (id int PRIMARY KEY, zone text); INSERT INTO t VALUES (1, 'Asia/Tokyo'), (2, 'UTC')"
        assert await ask(c, 1, made) == []
        got = [await ask(c, 1, sql) for sql in QUERIES]
        is_right = all(own == [["09"]] or LATER != HOUR and "0A000" in own for own in got)
        return verdict("09 each, as in PostgreSQL 18, or 0A000", got, is_right)


sys.exit(asyncio.run(main()))
