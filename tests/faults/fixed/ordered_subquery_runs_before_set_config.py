"""Under ORDER BY a primary key, a subquery runs before the set_config that precedes it in its list. PostgreSQL, which
reads the index, goes from left to right. The control has no order."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def main(c):
    assert await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)") == []
    hour = "(SELECT to_char(to_timestamp(id), 'HH24') FROM t WHERE id = 2)"
    order = "" if CONTROL else "ORDER BY id"
    got = await ask(c, 1, f"SELECT set_config('timezone', 'Asia/Tokyo', true), {hour} FROM t {order}")
    expected = [["Asia/Tokyo", "09"]] * 2
    return verdict(expected, got, got == expected)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
