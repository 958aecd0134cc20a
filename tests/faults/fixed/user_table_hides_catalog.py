"""`pg_catalog` is searched before `public`, so a user's table named `pg_class` must not hide the catalog's."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 8", 6) as c:
        name = "other" if os.environ.get("CONTROL") == "1" else "pg_class"
        assert await ask(c, 1, f"CREATE TABLE public.{name} (n int)") == []
        got = await ask(c, 1, "SELECT count(*) > 0 FROM pg_class")
        return verdict([["t"]], got, got == [["t"]])


sys.exit(asyncio.run(main()))
