"""A materialized view that was never populated reads as empty after `archive restore --table`, and no longer fails with
55000. The control restores nothing."""

import asyncio
import os
import sys

from cluster import cli
from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"


async def main(c):
    url, archive = f"--url={c.url(1)}", f"{c.root}/archive"
    assert await ask(c, 1, "CREATE MATERIALIZED VIEW totals AS SELECT 1 AS n WITH NO DATA") == []
    assert cli("archive", "backup", url, archive)[0] == 0
    if not CONTROL:
        assert await ask(c, 1, "DROP MATERIALIZED VIEW totals") == []
        print(cli("archive", "restore", url, archive, "--table", "totals", "--highest-token", 0))
    got = await ask(c, 1, "SELECT count(*) FROM totals")
    return verdict("an error", got, str(got).startswith(("ERROR 55000", "ERROR 42P01")))


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
