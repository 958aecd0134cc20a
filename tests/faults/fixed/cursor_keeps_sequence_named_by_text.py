"""PostgreSQL looks a sequence up at each call if its name is cast to text. A cursor here keeps its first meaning."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

NAME = "'other.s'" if os.environ.get("CONTROL") else "'s'::text"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        assert await ask(c, 1, "CREATE SCHEMA other; CREATE SEQUENCE s; CREATE SEQUENCE other.s START 100") == []
        got = await ask(c, 1, f"BEGIN; DECLARE c CURSOR FOR SELECT nextval({NAME}); SET search_path = other; FETCH c")
        return verdict([["100"]], got, got == [["100"]])


sys.exit(asyncio.run(main()))
