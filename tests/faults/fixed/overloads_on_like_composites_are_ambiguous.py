"""Two composite types have the same fields, and each has its overload of a function. A call must choose by its
argument's type. In the control their fields have other names."""

import asyncio
import os
import sys

from lib import ask, connect, verdict
from shared import shared_cluster

FIELD = "b" if os.environ.get("CONTROL") == "1" else "a"
SETUP = f"""CREATE TABLE cats (a int); CREATE TABLE dogs ({FIELD} int); INSERT INTO dogs VALUES (1);
    CREATE FUNCTION noise(cats) RETURNS text LANGUAGE sql AS $$ SELECT 'mew' $$;
    CREATE FUNCTION noise(dogs) RETURNS text LANGUAGE sql AS $$ SELECT 'woof' $$"""


async def main(c):
    await (await connect(c, 1)).q(SETUP)
    got = await ask(c, 1, "SELECT noise(dogs) FROM dogs")
    return verdict([["woof"]], got, got == [["woof"]])


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
