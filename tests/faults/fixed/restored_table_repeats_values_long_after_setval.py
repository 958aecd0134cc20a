"""A sequence is set back to its start, and then goes most of the way again. `archive restore --table` takes it for one
that was never set, so the table gets an id again. CONTROL=1 sets it back with ALTER SEQUENCE."""

import asyncio
import os
import sys

from cluster import cli
from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"
FLAGS = "--memory-mib 400 --row-cache-mib 16"


async def main() -> int:
    with cluster(FLAGS, 6) as c:
        url, archive = f"--url={c.url(1)}", f"{c.root}/archive"
        assert await ask(c, 1, "CREATE SEQUENCE s; CREATE TABLE t (id int DEFAULT nextval('s'), n int)") == []
        assert await ask(c, 1, "INSERT INTO t (n) SELECT generate_series(1, 1000)") == []
        assert cli("archive", "backup", url, archive)[0] == 0
        assert await ask(c, 1, "DROP TABLE t") == []
        await ask(c, 1, "ALTER SEQUENCE s RESTART" if CONTROL else "SELECT setval('s', 1, false)")
        await ask(c, 1, "SELECT nextval('s') FROM generate_series(1, 900)")
        status, said = cli("archive", "restore", url, archive, "--table", "t", "--highest-token", 0)
        got = said if status else await ask(c, 1, "INSERT INTO t DEFAULT VALUES RETURNING id")
        return verdict("a refusal, or an id above 1000", got, "sequence" in said if status else int(got[0][0]) > 1000)


sys.exit(asyncio.run(main()))
