"""A correlated subquery whose key is `coalesce(outer column, (SELECT ..))` must still become a join.
In the control the default is a constant."""

import asyncio
import os
import sys
import time

from lib import ask, verdict
from shared import shared_cluster

MADE = """CREATE TABLE plans (id int PRIMARY KEY, price int);
CREATE TABLE users (id int PRIMARY KEY, plan int);
INSERT INTO plans SELECT g, 1 FROM generate_series(1, 40000) g;
INSERT INTO users SELECT g, nullif(g % 40000, 0) FROM generate_series(1, 100000) g; ANALYZE"""
DEFAULT = "1" if os.environ.get("CONTROL") == "1" else "(SELECT min(id) FROM plans)"
ASKED = f"SELECT sum((SELECT price FROM plans p WHERE p.id = coalesce(u.plan, {DEFAULT}))) FROM users u"


async def main():
    with shared_cluster("--memory-mib 512 --threads 1", 6) as c:
        assert await ask(c, 1, MADE, 120) == []
        began = time.monotonic()
        got = await ask(c, 1, ASKED, 15)
        return verdict("100000 within 15 s", f"{got} after {time.monotonic() - began:.2f} s", got == [["100000"]])


sys.exit(asyncio.run(main()))
