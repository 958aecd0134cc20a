"""Rows that a window has sorted keep that order in a correlated subquery: in a list, and in a window without an order of its own.
The answers are PostgreSQL 18's."""

import asyncio
import sys

from lib import ask, verdict
from shared import shared_cluster

MADE = """CREATE TABLE teams (id int PRIMARY KEY); INSERT INTO teams VALUES (1);
    CREATE TABLE players (id int PRIMARY KEY, team int, points int);
    INSERT INTO players VALUES (1, 1, 10), (2, 1, 30), (3, 1, 20), (4, 1, 40), (5, 1, NULL)"""
RANKED = "(SELECT id, {} AS n FROM players WHERE team = teams.id) r"
BEST = RANKED.format("row_number() OVER (ORDER BY points DESC NULLS LAST)")
CASES = {
    f"ARRAY(SELECT id FROM {BEST} WHERE n <= 3)": "{4,2,3}",
    f"SELECT string_agg(n::text, ',') FROM {BEST}": "1,2,3,4,5",
    f"SELECT jsonb_agg(id) FROM {BEST} WHERE n < 9": "[4, 2, 3, 1, 5]",
    f"SELECT array_agg(id ORDER BY n > 3) FROM {BEST}": "{4,2,3,1,5}",
    f"SELECT array_agg(id ORDER BY id) FROM {BEST}": "{1,2,3,4,5}",
    f"ARRAY(SELECT lag(id) OVER () FROM {BEST} WHERE n < 9)": "{NULL,4,2,3,1}",
    f"SELECT sum(n * m) FROM (SELECT n, row_number() OVER () AS m FROM {BEST}) x": "55",
    f"SELECT array_agg(id) FROM {RANKED.format('rank() OVER (ORDER BY -points)')} WHERE n < 4": "{4,2,3}",
    f"SELECT array_agg(id) FROM {RANKED.format('row_number() OVER (ORDER BY id DESC)')} WHERE n < 4": "{5,4,3}",
    f"SELECT array_agg(id) FROM {RANKED.format('row_number() OVER (PARTITION BY id % 2 ORDER BY points DESC)')} WHERE n < 3": "{4,2,5,3}",
}


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        assert await ask(c, 1, MADE, 120) == []
        got = [await ask(c, 1, f"SELECT ({sql})::text FROM teams", 120) for sql in CASES]
        expected = [[[answer]] for answer in CASES.values()]
        return verdict(f"{expected}", got, got == expected)


sys.exit(asyncio.run(main()))
