"""The sequence that a cursor names must be the one that it found when it was declared. In the control the path stays."""

import asyncio
import os
import sys

from lib import ask, cluster, verdict

LATER = "public" if os.environ.get("CONTROL") == "1" else "other"


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        assert await ask(c, 1, "CREATE SCHEMA other; CREATE SEQUENCE s; CREATE SEQUENCE other.s START 100") == []
        got = await ask(c, 1, f"BEGIN; DECLARE c CURSOR FOR SELECT nextval('s'); SET search_path = {LATER}; FETCH c")
        return verdict([["1"]], got, got == [["1"]])


sys.exit(asyncio.run(main()))
