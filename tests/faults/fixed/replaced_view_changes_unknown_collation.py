"""As in PostgreSQL, a view must not be replaced by one whose column has another collation, also if that
comes from CREATE TABLE AS, an aggregate or a constant. In the control each view selects a declared column."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
MADE = "CREATE TABLE declared (s text); CREATE TABLE derived AS TABLE declared"
QUERIES = ["SELECT s {} AS s FROM derived", "SELECT max(s) {} AS s FROM declared", "SELECT 'a'::text {} AS s"]


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16 --threads 1", 6) as c:
        assert await ask(c, 1, MADE) == []
        got = []
        for n, query in enumerate(["SELECT s {} AS s FROM declared"] if CONTROL else QUERIES):
            assert await ask(c, 1, f"CREATE VIEW v{n} AS " + query.format("")) == []
            got.append(await ask(c, 1, f"CREATE OR REPLACE VIEW v{n} AS " + query.format('COLLATE "POSIX"')))
        return verdict("42P16 for each", got, all("42P16" in said for said in got))


sys.exit(asyncio.run(main()))
