"""A running `restore` has brought back a domain, and a client makes a table with it. Until the restore ends the domain
has neither its CHECK nor its NOT NULL, and the restore then adds both without testing any row. So the client's table
keeps rows that its domain forbids. Either the client's statements or the restore must fail.

With CONTROL=1 the client waits for the restore's end.
"""

import asyncio
import os
import signal
import subprocess
import sys

from cluster import BIN, cli
from lib import ask, cluster, connect, verdict

CONTROL = os.environ.get("CONTROL") == "1"


async def main(c):
    conn, where = await connect(c, 1), [f"--url={c.url(1)}", f"{c.root}/backup"]
    await conn.q("CREATE DOMAIN price AS int NOT NULL CHECK (VALUE > 0); CREATE TABLE old (cost price, note text)")
    await conn.q("INSERT INTO old SELECT g, md5(g::text) FROM generate_series(1, 200000) g")
    assert cli("backup", *where)[0] == 0
    await conn.q("DROP TABLE old; DROP DOMAIN price")
    restore = subprocess.Popen([BIN, "restore", *where], stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    try:
        while not await conn.q("SELECT 1 FROM pg_class WHERE relname = 'old'"):
            assert restore.poll() is None
        await asyncio.sleep(0.05)
        # The pause stands for the hours that a large restore takes.
        restore.wait(60) if CONTROL else restore.send_signal(signal.SIGSTOP)
        for sql in "CREATE TABLE today (cost price)", "INSERT INTO today VALUES (-5), (NULL)":
            print(sql, "gave", await ask(c, 1, sql))
        restore.send_signal(signal.SIGCONT)
        print("the restore said:", restore.communicate(timeout=60)[0].decode())
    finally:
        restore.kill()
    got = await ask(c, 1, "TABLE today")
    return verdict("no row", got, got == [] or "42P01" in got or restore.returncode != 0)


with cluster("--memory-mib 512 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(asyncio.wait_for(main(c), 150)))
