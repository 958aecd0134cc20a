"""Just after a portable restore, a client reads `leasegrid_clock(0)`, and 10 ms later deletes a row of another table.
A restore with `--to-clock` of that reading must have the row. With CONTROL=1 there is no portable restore."""

import asyncio
import os
import subprocess
import sys

from cluster import BIN, cli
from lib import cluster, connect, verdict

CONTROL = os.environ.get("CONTROL") == "1"
ROWS = 12


async def main(c):
    conns = [await connect(c, node) for node in c.members]
    db, url, backup, archive = conns[0], f"--url={c.url(1)}", f"{c.root}/backup", f"{c.root}/archive"
    await db.q("CREATE TABLE old (id int PRIMARY KEY)")
    assert cli("backup", url, backup)[0] == 0
    await db.q(f"DROP TABLE old; CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, {ROWS})")
    follower = subprocess.Popen([BIN, "archive", "follow", url, archive], stdout=subprocess.PIPE)
    try:
        assert any(b"Saved backup" in line for line in follower.stdout)
        if not CONTROL:
            assert cli("restore", url, backup)[0] == 0
        readings = []
        for n in range(ROWS):
            readings.append(await conns[n % 6].one("SELECT leasegrid_clock(0)"))
            await asyncio.sleep(0.01)
            await conns[(n + 1) % 6].q(f"DELETE FROM t WHERE id = {n + 1}")
        await asyncio.sleep(7)
        got = []
        for n, reading in enumerate(readings):
            code, said = cli("archive", "restore", url, archive, "--to-clock", reading, "--table=t", f"--as=r{n}")
            assert code == 0, said
            got.append(int(await db.one(f"SELECT count(*) FROM r{n}")))
    finally:
        follower.kill()
    expected = list(range(ROWS, 0, -1))
    return verdict(expected, got, got == expected)


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
