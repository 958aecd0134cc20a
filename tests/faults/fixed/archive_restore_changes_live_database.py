"""An archive is restored into a live cluster that has other tables, and has never altered its first database. That
database takes the settings of the archive's, so queries on the other tables give other answers.

With CONTROL=1 the live cluster has altered its database before.
"""

import asyncio
import os
import sys
import tempfile

from cluster import cli
from lib import ask, cluster, verdict

FLAGS, QUERY = "--memory-mib 256 --row-cache-mib 16", "SELECT at::date FROM sales"


async def main(archive: str) -> int:
    with cluster(FLAGS, 6) as c:
        assert await ask(c, 1, "CREATE TABLE t (id int); ALTER DATABASE leasegrid SET TimeZone = 'Asia/Tokyo'") == []
        assert (said := cli("archive", "backup", archive, f"--url={c.url(1)}"))[0] == 0, said
    with cluster(FLAGS, 6) as c:
        assert await ask(c, 1, "CREATE TABLE sales AS SELECT timestamptz '2027-03-01 20:00+00' AS at") == []
        if os.environ.get("CONTROL"):
            assert await ask(c, 1, "ALTER DATABASE leasegrid SET lock_timeout = '1min'") == []
        before = await ask(c, 1, QUERY)
        assert (said := cli("archive", "restore", archive, f"--url={c.url(1)}", "--highest-token=0"))[0] == 0, said
        print(said[1])
        after = await ask(c, 1, QUERY)
        return verdict(before, after, after == before)


with tempfile.TemporaryDirectory() as folder:
    sys.exit(asyncio.run(main(f"{folder}/archive")))
