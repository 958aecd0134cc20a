"""A transaction loads rows, and then acquires one of their keys. That must fail with 55000, as it does after a small
insert. In the control the insert is small."""

import asyncio
import os
import sys

from lib import ask, cluster, verdict

ROWS = 10 if os.environ.get("CONTROL") == "1" else 110_000


async def main(c):
    assert await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY)") == []
    got = await ask(c, 1, f"BEGIN; INSERT INTO t SELECT generate_series(1, {ROWS}); SELECT lease_acquire('t', 5)")
    return verdict("ERROR 55000", got, str(got).startswith("ERROR 55000"))


with cluster() as c:
    code = asyncio.run(main(c))
sys.exit(code)
