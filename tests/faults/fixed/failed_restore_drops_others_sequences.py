"""A client makes a sequence and a materialized view in a schema that a running `restore` has brought back. A table in
`public` takes its ids from that sequence. The restore then gets Ctrl-C, and must drop only what it made. Instead the
view's rows and the sequence are gone, and the table's next row is saved without an id.

With CONTROL=1 all of the client's objects are in `public`.
"""

import asyncio
import os
import signal
import subprocess
import sys

from cluster import BIN, cli
from lib import ask, cluster, connect, verdict

SCHEMA = "public" if os.environ.get("CONTROL") == "1" else "shop"


async def main(c):
    conn, where = await connect(c, 1), [f"--url={c.url(1)}", f"{c.root}/backup"]
    await conn.q("CREATE SCHEMA shop; CREATE TABLE shop.old (id int PRIMARY KEY, note text)")
    await conn.q("INSERT INTO shop.old SELECT g, md5(g::text) FROM generate_series(1, 200000) g")
    assert cli("backup", *where)[0] == 0
    await conn.q("DROP SCHEMA shop CASCADE")
    restore = subprocess.Popen([BIN, "restore", *where], stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    try:
        while not await conn.q("SELECT 1 FROM pg_class WHERE relname = 'old'"):
            assert restore.poll() is None
        await asyncio.sleep(0.05)
        # The pause stands for the hours that a large restore takes.
        restore.send_signal(signal.SIGSTOP)
        await conn.q(f"CREATE SEQUENCE {SCHEMA}.ids; CREATE TABLE today (id int DEFAULT nextval('{SCHEMA}.ids'))")
        await conn.q("INSERT INTO today DEFAULT VALUES")
        await conn.q(f"CREATE MATERIALIZED VIEW {SCHEMA}.morning AS TABLE today")
        restore.send_signal(signal.SIGINT)
        restore.send_signal(signal.SIGCONT)
        print("the restore said:", restore.communicate(timeout=60)[0].decode())
    finally:
        restore.kill()
    got = [await ask(c, 1, sql) for sql in (f"TABLE {SCHEMA}.morning", "INSERT INTO today DEFAULT VALUES RETURNING id")]
    return verdict(expected := [[["1"]], [["2"]]], got, got == expected)


with cluster("--memory-mib 512 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(asyncio.wait_for(main(c), 150)))
