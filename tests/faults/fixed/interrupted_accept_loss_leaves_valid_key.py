"""`accept-loss` is killed after it has reopened a table, while it waits to make a foreign key NOT VALID. A second run
leaves that key valid over its orphans. In the control it runs to its end."""

import asyncio
import glob
import os
import re
import subprocess
import sys

from cluster import BIN, cli
from lib import ask, cluster, connect, verdict
from loss import accept_loss, is_asked_for

CONTROL = os.environ.get("CONTROL") == "1"
CHECKING = "SELECT pid FROM pg_stat_activity WHERE state = 'active' AND query ~ 'child' AND pid <> pg_backend_pid()"


async def main(c):
    holder = await connect(c, 1)
    await holder.q("CREATE TABLE parent (id int PRIMARY KEY, body text)")
    await holder.q("INSERT INTO parent SELECT g, md5(g::text) FROM generate_series(1, 110000) g")
    await holder.q("CREATE TABLE child (id int REFERENCES parent)")
    await holder.q("INSERT INTO child SELECT generate_series(1, 110000, 1000)")
    for file in glob.glob(f"{c.root}/node-*/segments/*-[012]-*"):
        if os.path.getsize(file) > 50_000:
            os.remove(file)
    cli("scrub", "--dir", c.dir(1))
    assert await is_asked_for(c, 1)
    if not CONTROL:
        await holder.q("BEGIN; LOCK TABLE child")
        [code] = re.findall(r"--confirm (\w+)", cli("accept-loss", "--dir", c.dir(1))[1])
        with subprocess.Popen([BIN, "accept-loss", "--dir", c.dir(1), "--confirm", code]) as first:
            while not (checking := await ask(c, 1, CHECKING)):
                assert first.poll() is None
            first.kill()
        await ask(c, 1, f"SELECT pg_terminate_backend({checking[0][0]})")
        await holder.q("ROLLBACK")
    print(accept_loss(c, 1))
    assert int(await holder.one("SELECT count(*) FROM child WHERE id NOT IN (SELECT id FROM parent)"))
    got = await holder.one("SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE contype = 'f'")
    return verdict("NOT VALID", got, got.endswith("NOT VALID"))


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
