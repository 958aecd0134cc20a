"""A nested JSON array is called bad input, though it is only unsupported, and a NOT NULL may take another's name. The
control has two statements that fail as they should."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

CASES = {
    """SELECT * FROM json_to_record('{"grid": [[7]]}') r (grid int[])""": "0A000",
    "ALTER TABLE t ADD other int CONSTRAINT t_n_not_null NOT NULL": "42710",
}
if os.environ.get("CONTROL") == "1":
    CASES = {"SELECT ARRAY[ARRAY[7]]": "0A000", "ALTER TABLE t ADD n int": "42701"}


async def main(c):
    assert await ask(c, 1, "CREATE TABLE t (n int NOT NULL)") == []
    got = {sql: await ask(c, 1, sql) for sql in CASES}
    return verdict(CASES, got, all(code in got[sql] for sql, code in CASES.items()))


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
