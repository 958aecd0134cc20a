"""The console's slowest statements leave out a user's statement that contains `FROM leasegrid.`, as if it were the
console's own. The control does not name the database."""

import asyncio
import os
import sys

import console
from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"


async def main(c):
    assert await ask(c, 1, "CREATE TABLE big (id int PRIMARY KEY); INSERT INTO big VALUES (1)") == []
    assert await ask(c, 1, f"SELECT pg_sleep(1) FROM {'' if CONTROL else 'leasegrid.'}public.big") == [[""]]
    assert "pg_sleep" in str(await ask(c, 1, "SELECT query FROM pg_stat_statements"))
    got = [row[-1] for row in console.get(c, 1, "statements")["rows"]]
    return verdict("the statement with pg_sleep", got, "pg_sleep" in str(got))


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
