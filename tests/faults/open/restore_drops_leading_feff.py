"""`restore` silently changes text. A value of a table's first column that starts with U+FEFF loses that character
whenever its row is the first of a batch, because the rows go through a text COPY, which takes it for a byte-order
mark. A primary key comes back as another key."""

import asyncio
import os
import sys

from cluster import cli
from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL")
FLAGS = "--memory-mib 512 --row-cache-mib 16 --threads 1"


async def run(c, *statements):
    for sql in statements:
        assert not isinstance(got := await ask(c, 1, sql), str), (sql[:80], got)
    return got


async def main():
    with cluster(FLAGS, 6) as c:
        key = ("\u00e9" if CONTROL else "\ufeff") + "ACME"  # As left by a program that read a spreadsheet's export.
        await run(
            c,
            "CREATE TABLE customers (code text PRIMARY KEY, credit int)",
            f"INSERT INTO customers VALUES ('{key}', 100)",
        )
        before = await run(c, "SELECT * FROM customers")
        print(cli("backup", f"{c.root}/backup", "--url", c.url(1)))
        await run(c, "DROP TABLE customers")
        print(cli("restore", f"{c.root}/backup", "--url", c.url(1)))
        after = await ask(c, 1, "SELECT * FROM customers")
        return verdict(ascii(before), ascii(after), before == after)


sys.exit(asyncio.run(main()))
