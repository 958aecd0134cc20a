"""A subquery that fails must not run for a row that a cheaper condition of the same WHERE rejects.
SQL leaves the order open, and PostgreSQL goes by its estimates. In the control the subquery has no bad value."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

VALUE = "1" if os.environ.get("CONTROL") == "1" else "x"
SETUP = f"""CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (3, 3);
    CREATE TABLE u (id int PRIMARY KEY, s text); INSERT INTO u VALUES (1, '{VALUE}')"""
QUERY = """SELECT t.id FROM t, u WHERE u.id BETWEEN
    CASE WHEN t.id = 3 THEN (t.id IN (SELECT s::int FROM u))::int
        WHEN t.n + floor(random())::int = 2 THEN cardinality(ARRAY(SELECT 1)) END
    AND (SELECT t.id - 3)"""


async def main(c):
    assert (error := await ask(c, 1, SETUP)) == [], error
    got = await ask(c, 1, QUERY)
    return verdict([], got, got == [])


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
