"""`import` must refuse 01/02/2027 without --date-order. It takes it for January if it stands in an array, after a
weekday or a time, or has spaces. CONTROL=1 gives the order.
"""

import asyncio
import os
import sys

from cluster import cli
from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"
FLAGS = "--memory-mib 400 --row-cache-mib 16"
CASES = [
    ("date", "Mon 01/02/2027"),
    ("timestamp", "10:00 01/02/2027"),
    ("date", "01 / 02 / 2027"),
    ("date[]", "{01/02/2027}"),
]


async def main() -> int:
    with cluster(FLAGS, 6) as c:
        guessed, order = [], ["--date-order", "dmy"] if CONTROL else []
        for n, (kind, text) in enumerate(CASES):
            assert await ask(c, 1, f"CREATE TABLE t{n} (v {kind})") == []
            with open(path := f"{c.root}/rows.csv", "w") as file:
                file.write(f"v\n{text}\n")
            cli("import", "--url", c.url(1), f"t{n}", path, *order)
            if "2027-01-02" in str(await ask(c, 1, f"SELECT v FROM t{n}")):
                guessed.append(text)
        return verdict("none is taken for January", guessed, not guessed)


sys.exit(asyncio.run(main()))
