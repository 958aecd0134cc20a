"""A PL/pgSQL `FOR` over a query finds no rows. PostgreSQL then fills its variable with NULLs. In the control a
`SELECT INTO` finds none."""

import asyncio
import os
import sys

from lib import ask, connect, verdict
from shared import shared_cluster

READ = "SELECT * INTO r FROM pairs" if os.environ.get("CONTROL") == "1" else "FOR r IN TABLE pairs LOOP END LOOP"
SETUP = f"""CREATE TABLE pairs (a int, b int); CREATE FUNCTION shown() RETURNS text LANGUAGE plpgsql
    AS $$ DECLARE r pairs; BEGIN {READ}; RETURN concat(r); END $$"""


async def main(c):
    await (await connect(c, 1)).q(SETUP)
    got = await ask(c, 1, "SELECT shown()")
    return verdict([["(,)"]], got, got == [["(,)"]])


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
