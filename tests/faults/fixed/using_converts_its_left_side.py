"""An inner join's USING converts its left side, where PostgreSQL takes the side that needs no conversion. In the control
that is the left."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

LEFT, RIGHT = sorted(["1", "1.0"], reverse=os.environ.get("CONTROL") == "1")


async def main(c):
    got = await ask(c, 1, f"SELECT x FROM (SELECT {LEFT} x) a JOIN (SELECT {RIGHT} x) b USING (x)")
    return verdict("1.0", got, got == [["1.0"]])


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
