"""`import` must refuse 01/02/2027 without --date-order. It takes it for January in a CSV file's array, if an item of
that array has a comma. CONTROL=1 leaves the comma out."""

import asyncio
import os
import sys

from cluster import cli
from lib import ask, cluster, verdict

COMMA = "" if os.environ.get("CONTROL") == "1" else ","


async def main(c):
    assert await ask(c, 1, "CREATE TABLE t (v timestamp[])") == []
    with open(path := f"{c.root}/rows.csv", "w") as file:
        file.write(f'v\n"{{""01/02/2027{COMMA} 10:00:00""}}"\n')
    print(cli("import", "--url", c.url(1), "t", path)[1])
    got = await ask(c, 1, "TABLE t")
    return verdict("a refusal, and no rows", got, got == [])


with cluster("--memory-mib 400 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
