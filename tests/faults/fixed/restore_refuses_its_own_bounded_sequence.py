"""A table draws from a `smallint` sequence that it does not own, and that nobody sets or replaces. `--table --as` must
restore a moment at which that sequence was busy. With CONTROL=1 it is a `bigint` sequence."""

import asyncio
import os
import subprocess
import sys

from cluster import BIN, cli
from lib import cluster, connect, verdict

TYPE = "bigint" if os.environ.get("CONTROL") == "1" else "smallint"


async def main(c):
    conn, where = await connect(c, 1), [f"--url={c.url(1)}", f"{c.root}/archive"]
    await conn.q(f"CREATE SEQUENCE s AS {TYPE}; CREATE TABLE t (id int DEFAULT nextval('s'))")
    follower = subprocess.Popen([BIN, "archive", "follow", *where], stdout=subprocess.PIPE)
    try:
        assert any(b"Saved backup" in line for line in follower.stdout)
        for _ in range(28):
            await conn.q("INSERT INTO t SELECT nextval('s') FROM generate_series(1, 1000)")
        moment = await conn.one("SELECT leasegrid_clock(0)")
        await asyncio.sleep(7)
        code, said = cli("archive", "restore", *where, "--to-clock", moment, "--table=t", "--as=before")
    finally:
        follower.kill()
    return verdict("it is restored", said, code == 0)


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
