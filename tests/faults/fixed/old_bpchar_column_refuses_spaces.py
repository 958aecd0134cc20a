"""A bpchar column as 0.2.0 made it must not drop trailing spaces silently. CONTROL=1 writes none."""

import asyncio
import os
import sys

from cluster import cli
from lib import ask, verdict
from shared import shared_cluster

VALUE = "ab" if os.environ.get("CONTROL") == "1" else "ab "
MADE = "SET leasegrid.restoring = older; CREATE TABLE t (code bpchar, codes bpchar[])"
WRITES = [
    f"INSERT INTO t VALUES ('{VALUE}')",
    f"UPDATE t SET codes = ARRAY['{VALUE}']",
    f"PREPARE put AS UPDATE t SET code = $1; EXECUTE put('{VALUE}')",
]


async def main(c):
    assert await ask(c, 1, MADE) == []
    assert await ask(c, 1, "INSERT INTO t VALUES ('a b', '{x,NULL}'), (NULL, NULL); CREATE TABLE u AS TABLE t") == []
    assert await ask(c, 1, "TABLE u ORDER BY 1") == [["a b", "{x,NULL}"], [None, None]]
    with open(path := f"{c.root}/codes.csv", "w") as file:
        file.write(f"code\n{VALUE}\n")
    got = [await ask(c, 1, write) for write in WRITES] + [cli("import", "--url", c.url(1), "t", path)[1]]
    assert await ask(c, 1, f"ALTER TABLE t ALTER code TYPE bpchar; {WRITES[0]} RETURNING code") == [[VALUE]]
    return verdict("a refusal of each space", got, all(("trailing spaces" in own) == (" " in VALUE) for own in got))


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
