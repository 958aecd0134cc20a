"""In `FROM unnest(..) AS t(tag)`, the alias t stands for a row, where in PostgreSQL it is the value itself. So json_agg(t)
gives objects instead of strings, and an insert saves '(a)' for 'a'. The control has no column alias."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
ITEMS = "unnest(ARRAY['a', 'b']) AS t" + ("" if CONTROL else "(tag)")
EXPECTED = [['["a", "b"]', "a"]]


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        assert await ask(c, 1, f"CREATE TABLE tags (name text); INSERT INTO tags SELECT t FROM {ITEMS}") == []
        got = await ask(c, 2, f"SELECT jsonb_agg(t), (SELECT min(name) FROM tags) FROM {ITEMS}")
        return verdict(f"{EXPECTED}, as in PostgreSQL 18", got, got == EXPECTED)


sys.exit(asyncio.run(main()))
