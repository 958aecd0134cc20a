"""A cluster is upgraded from $LEASEGRID_V4, but not finalized, and has taken a portable backup. A dropped table is
restored from its archive. Another table's feed must keep changes that are seconds old. CONTROL=1 finalizes first."""

import asyncio
import json
import os
import subprocess
import sys

import cluster as nodes
from cluster import BIN, cli
from lib import ask, cluster, connect, verdict


async def main(c):
    c.stop()
    nodes.BIN = BIN
    for node in c.members:
        c.start(node)
    assert not c.wait_healthy(60)
    if os.environ.get("CONTROL") == "1":
        assert cli("finalize", "--dir", c.dir(1))[0] == 0
    conn, url, archive = await connect(c, 1), f"--url={c.url(1)}", f"{c.root}/archive"
    await conn.q("CREATE TABLE old (id int); CREATE TABLE t (id int PRIMARY KEY) WITH (keep_changes = '1 hour')")
    assert cli("backup", url, f"{c.root}/backup")[0] == 0
    follower = subprocess.Popen([BIN, "archive", "follow", url, archive], stdout=subprocess.PIPE)
    try:
        assert any(b"Saved backup" in line for line in follower.stdout)
        cursor = json.loads((await conn.one("SELECT leasegrid_feed('t')")).splitlines()[-1])["cursor"]
        await conn.q("INSERT INTO t VALUES (0)")
        await conn.q("INSERT INTO t SELECT generate_series(1, 110000)")
        await conn.q("DROP TABLE old")
        assert (said := cli("archive", "restore", url, archive, "--backup=1", "--table=old"))[0] == 0, said
        await asyncio.sleep(12)
        got = str(await ask(c, 1, f"SELECT leasegrid_feed('t', cursor => '{cursor}')"))[:140]
    finally:
        follower.kill()
    return verdict("its changes", got, got.startswith("[["))


nodes.BIN = os.environ["LEASEGRID_V4"]
with cluster("--memory-mib 512 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
