"""A sequence's name keeps the meaning that it had when its statement began, unless the name is computed."""

import asyncio
import sys

from lib import ask, verdict
from shared import shared_cluster

DECLARE = "BEGIN; DECLARE c CURSOR FOR SELECT"
CASES = {
    f"{DECLARE} nextval('s'), currval('s'); SET search_path = other; FETCH c": [["1", "1"]],
    f"{DECLARE} nextval('s'); ALTER SEQUENCE s RENAME TO r; CREATE SEQUENCE s START 50; FETCH c": [["2"]],
    "SELECT set_config('search_path', 'other', false), nextval('s')": [["other", "3"]],
    f"{DECLARE} nextval(name) FROM names WHERE id = 1; SET search_path = other; FETCH c": [["100"]],
}


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        assert await ask(c, 1, "CREATE SCHEMA other; CREATE SEQUENCE s; CREATE SEQUENCE other.s START 100") == []
        assert (
            await ask(c, 1, "CREATE TABLE names (id int PRIMARY KEY, name text); INSERT INTO names VALUES (1, 's')")
            == []
        )
        expected, got = list(CASES.values()), [await ask(c, 1, sql) for sql in CASES]
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
