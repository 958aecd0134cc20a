"""At a month's end, a RANGE frame of '1 month' has other rows than PostgreSQL's. The control's offset is in days."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

OFFSET, POSTGRES = "28 days" if os.environ.get("CONTROL") else "1 month", ["1", "1", "2"]


async def main(c):
    await ask(
        c,
        1,
        """CREATE TABLE sales (at timestamp PRIMARY KEY);
        INSERT INTO sales VALUES ('2027-02-28 06:00'), ('2027-03-30 12:00'), ('2027-03-31 03:00')""",
    )
    got = await ask(
        c,
        1,
        f"""SELECT count(*) OVER (ORDER BY at RANGE interval '{OFFSET}' PRECEDING)
        FROM sales ORDER BY at""",
    )
    expected = [[count] for count in POSTGRES]
    return verdict(expected, got, got == expected)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
