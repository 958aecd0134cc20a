"""Three nodes come back on older copies of their disks. The last acknowledged write vanishes with no error, and
`status` is healthy. Three are past the promise, so the rows may be unreadable, but the loss may not be silent.
The nodes die the moment that the write returns."""

import asyncio
import os
import re
import shutil
import sys

from lib import ask, cluster, connect, verdict


async def main():
    with cluster() as c:
        await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (0)")
        stores = (await ask(c, 1, "SELECT stores FROM leasegrid.tablets WHERE table_name = 't'"))[0][0]
        old = [int(n) for n in re.findall(r"\d+", stores)][: 2 if os.environ.get("CONTROL") else 3]
        await asyncio.sleep(1)
        for i in old:
            shutil.copytree(
                c.dir(i), c.dir(i) + ".old", ignore=lambda d, names: [n for n in names if n.endswith(".sock")]
            )
        db = await connect(c, 1)
        await db.q("INSERT INTO t SELECT generate_series(1, 20)")
        c.stop()
        for i in old:
            shutil.rmtree(c.dir(i))
            os.rename(c.dir(i) + ".old", c.dir(i))
        for i in c.members:
            c.start(i)
        problems = c.wait_healthy(20)
        got = await ask(c, 1, "SELECT count(*) FROM t", 10)
        return verdict(
            "21 rows, or no answer and a problem in `status`",
            f"{got}; status: {problems or 'healthy'}",
            got == [["21"]] or isinstance(got, str) and problems,
        )


sys.exit(asyncio.run(main()))
