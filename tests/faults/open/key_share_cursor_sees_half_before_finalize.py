"""Every node has gone from 0.4.0 ($LEASEGRID_V4) to this release, but the upgrade is not finalized. A FOR KEY SHARE
cursor has given account 1 when two plain updates transfer 10 from it to account 3. The cursor's balances must add
up. The control finalizes first."""

import asyncio
import os
import sys

import cluster as nodes
from lib import cluster, connect, verdict

NEW, nodes.BIN = nodes.BIN, os.environ["LEASEGRID_V4"]


async def main(c):
    c.stop()
    nodes.BIN = NEW
    for node in c.members:
        c.start(node)
    assert not (problems := c.wait_healthy(60)), problems
    await asyncio.sleep(2)
    if os.environ.get("CONTROL") == "1":
        assert (said := nodes.cli("finalize", "--dir", c.dir(1)))[0] == 0, said
    reader, writer = await connect(c, 1), await connect(c, 2)
    await writer.q("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
    await writer.q("CREATE TABLE entries (id int PRIMARY KEY, account int REFERENCES accounts)")
    await writer.q("INSERT INTO accounts VALUES (1, 100), (2, 100), (3, 100)")
    await reader.q("BEGIN; DECLARE c CURSOR FOR SELECT balance FROM accounts ORDER BY id FOR KEY SHARE")
    rows = await reader.q("FETCH 1 FROM c")
    await writer.q("UPDATE accounts SET balance = 90 WHERE id = 1; UPDATE accounts SET balance = 110 WHERE id = 3")
    got = [int(row[0]) for row in rows + await reader.q("FETCH ALL FROM c")]
    return verdict([100] * 3, got, got == [100] * 3)


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
