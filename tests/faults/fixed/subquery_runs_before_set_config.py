"""A subquery uses the zone of the set_config that precedes it in its list. The control has no subquery."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

HOUR = "to_char(to_timestamp(id), 'HH24')"
LATER = HOUR if os.environ.get("CONTROL") == "1" else f"(SELECT {HOUR} FROM t WHERE id = 2)"
QUERY = f"SELECT right(set_config('timezone', 'Asia/Tokyo', true) || {LATER}, 2) FROM t WHERE id = 1"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        made = "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 60000)"
        assert await ask(c, 1, made) == []
        got = [await ask(c, 1, QUERY) for _ in range(1)]
        return verdict("09, as in PostgreSQL 18", got, all(own == [["09"]] for own in got))


sys.exit(asyncio.run(main()))
