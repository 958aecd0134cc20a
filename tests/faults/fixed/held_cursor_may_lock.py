"""A cursor `WITH HOLD` outlives its transaction's locks, so one that has `FOR UPDATE` must be refused."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 8", 6) as c:
        assert await ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY)") == []
        got = await ask(
            c, 1, f"BEGIN; DECLARE c CURSOR WITH HOLD FOR SELECT k FROM t {'' if CONTROL else 'FOR UPDATE'}"
        )
        return verdict("no error" if CONTROL else "0A000", got, got == [] if CONTROL else "0A000" in got)


sys.exit(asyncio.run(main()))
