"""Once a transaction that has set an application's setting locally has ended, reading it fails with 42704. PostgreSQL
gives the empty string for the rest of the session. In the control it is set and then reset."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
SET = "SET app.tenant = '5'; RESET app.tenant" if CONTROL else "BEGIN; SET LOCAL app.tenant = '5'; COMMIT"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        got = await ask(c, 1, f"{SET}; SELECT current_setting('app.tenant')")
        return verdict("the empty string, as in PostgreSQL 18", got, got == [[""]])


sys.exit(asyncio.run(main()))
