"""Every node read the whole catalog again after each change, so a change to one table sent megabytes."""

import asyncio
import sys

from lib import ask, cluster, verdict

CHANGES = 20
SENT = "SELECT sum(lease_bytes_sent + commit_bytes_sent + exchange_bytes_sent) FROM leasegrid.links"


async def bytes_for_a_change(c):
    """Every node has a client, and must see each change."""
    before = int((await ask(c, 1, SENT))[0][0])
    for step in range(CHANGES):
        assert await ask(c, 1, f"ALTER TABLE t ALTER n SET DEFAULT {step}") == []
        for node in c.members:
            assert await ask(c, node, "INSERT INTO t DEFAULT VALUES RETURNING n") == [[str(step)]]
    return (int((await ask(c, 1, SENT))[0][0]) - before) // CHANGES


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 6) as c:
        assert await ask(c, 1, "CREATE TABLE t (n int)") == []
        small = await bytes_for_a_change(c)
        views = (f"CREATE VIEW v{number} AS SELECT '{'x' * 200}' AS a" for number in range(2000))
        assert await ask(c, 1, ";".join(views), 300) == []
        large = await bytes_for_a_change(c)
        return verdict(f"about {small} bytes a change, as without 2,000 views", large, large < 3 * small)


sys.exit(asyncio.run(main()))
