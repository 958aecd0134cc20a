"""A dropped table is restored from its own cluster's portable backup. The feed of another table then loses changes that
are seconds old, though it keeps them for an hour. With CONTROL=1 there is no restore."""

import asyncio
import json
import os
import sys

from cluster import cli
from lib import ask, cluster, connect, verdict

CONTROL = os.environ.get("CONTROL") == "1"


async def main(c):
    conn, where = await connect(c, 1), [f"--url={c.url(1)}", f"{c.root}/backup"]
    await conn.q("CREATE TABLE old (id int PRIMARY KEY)")
    assert cli("backup", *where)[0] == 0
    await conn.q("DROP TABLE old; CREATE TABLE t (id int PRIMARY KEY) WITH (keep_changes = '1 hour')")
    cursor = json.loads((await conn.one("SELECT leasegrid_feed('t')")).splitlines()[-1])["cursor"]
    await conn.q("INSERT INTO t VALUES (0)")
    await conn.q("INSERT INTO t SELECT generate_series(1, 110000)")
    if not CONTROL:
        assert cli("restore", *where)[0] == 0
    await asyncio.sleep(12)
    got = str(await ask(c, 1, f"SELECT leasegrid_feed('t', cursor => '{cursor}')"))[:140]
    return verdict("its changes", got, got.startswith("[["))


with cluster("--memory-mib 512 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
