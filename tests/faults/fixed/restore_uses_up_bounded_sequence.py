"""Two sequences have 1,088 values left, and 700 of each are drawn in a rush. That moment is restored: one table with a
copy of its own short sequence, and one beside a long sequence that was set near its end. Both must go on with 701."""

import asyncio
import re
import subprocess
import sys

from cluster import BIN, cli
from lib import ask, cluster, connect, verdict

SETUP = """CREATE TABLE own (id int GENERATED ALWAYS AS IDENTITY (MAXVALUE 1088), n int);
    CREATE SEQUENCE s MINVALUE -1000000 MAXVALUE 1088; CREATE TABLE beside (id int DEFAULT nextval('s'), n int)"""


async def main(c):
    conn, archive, moments, got = await connect(c, 1), f"{c.root}/archive", {}, []
    where = [f"--url={c.url(1)}", archive]
    await conn.q(SETUP)
    await conn.q("SELECT setval('s', 0)")
    with subprocess.Popen([BIN, "archive", "follow", *where], stdout=subprocess.PIPE) as follower:
        try:
            assert any(b"Saved backup" in line for line in follower.stdout)
            for table, sequence in ("own", "own_id_seq"), ("beside", "s"):
                for _ in range(700):
                    await conn.q(f"SELECT nextval('{sequence}')")
                moments[table] = int(await conn.one("SELECT leasegrid_clock(0)"))
            while all(
                int(at) < moments[table] for at in re.findall(r"clock (\d+)", cli("archive", "list", archive)[1])
            ):
                await asyncio.sleep(0.2)
        finally:
            follower.kill()
    for table, moment in moments.items():
        said = cli("archive", "restore", *where, "--to-clock", moment, f"--table={table}", f"--as={table}_before")
        assert said[0] == 0, said
        got.append(await ask(c, 1, f"INSERT INTO {table}_before (n) VALUES (0) RETURNING id"))
    return verdict("701 twice", got, got == [[["701"]]] * 2)


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
