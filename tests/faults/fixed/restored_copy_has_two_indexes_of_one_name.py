"""`archive restore --table orders --as copy` names both `orders_by_day` and `by_day` `copy_by_day`. Every later
`leasegrid backup` succeeds, and none can be restored.

With CONTROL=1 the second index is named `by_hub`.
"""

import asyncio
import os
import sys

from cluster import cli
from lib import ask, cluster, verdict

SECOND = "by_hub" if os.environ.get("CONTROL") else "by_day"


async def main() -> int:
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        archive, backup, url = f"{c.root}/archive", f"{c.root}/backup", f"--url={c.url(1)}"
        assert await ask(c, 1, "CREATE TABLE orders (day int, hub int); INSERT INTO orders VALUES (1, 2)") == []
        assert await ask(c, 1, "CREATE INDEX orders_by_day ON orders (day)") == []
        assert await ask(c, 1, f"CREATE INDEX {SECOND} ON orders (day, hub)") == []
        assert (said := cli("archive", "backup", archive, url))[0] == 0, said
        assert (said := cli("archive", "restore", archive, url, "--table", "orders", "--as", "copy"))[0] == 0, said
        print(await ask(c, 1, "SELECT indexname FROM pg_indexes WHERE tablename = 'copy'"))
        assert (said := cli("backup", backup, url))[0] == 0, said
        assert await ask(c, 1, "DROP TABLE orders, copy") == []
        print(cli("restore", backup, url)[1])
        got = await ask(c, 1, "SELECT * FROM orders")
        return verdict([["1", "2"]], got, got == [["1", "2"]])


sys.exit(asyncio.run(main()))
