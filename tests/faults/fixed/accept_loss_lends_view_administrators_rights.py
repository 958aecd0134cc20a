"""Bob's view reads a table that he may no longer read, so it fails. He grants it to Carol while no spare copy of the
catalog can be written, and three lost disks take the catalog. After `accept-loss`, the operator repeats that grant.
Carol must still not see the table. Nor may his materialized view be refreshed. Both work once they are given an owner
who may read it."""

import asyncio
import os
import shutil
import subprocess
import sys
from pathlib import Path

from cluster import cli
from lib import ask, cluster, verdict
from loss import accept_loss

SETUP = """CREATE VIEW secret AS SELECT 42 AS n; CREATE ROLE bob; CREATE VIEW w AS TABLE secret;
    CREATE MATERIALIZED VIEW m AS TABLE secret WITH NO DATA; ALTER MATERIALIZED VIEW m OWNER TO bob;
    ALTER VIEW w OWNER TO bob; CREATE ROLE carol LOGIN PASSWORD 'x'"""
LET_IN = """ALTER ROLE carol PASSWORD 'x'; GRANT CONNECT ON DATABASE leasegrid TO PUBLIC;
    GRANT USAGE ON SCHEMA public TO PUBLIC"""
GRANT = "GRANT SELECT ON w, m TO carol"


def read(c, node):
    url = f"postgresql://carol:x@127.0.0.1:{c.addr(node)[1]}/leasegrid"
    done = subprocess.run(["psql", "-XAt", url, "-c", "TABLE w"], text=True, capture_output=True, timeout=30)
    return (done.stdout + done.stderr).strip()


async def main(c):
    assert await ask(c, 1, SETUP) == []
    copies = [Path(c.dir(i), "copies/catalog") for i in c.members]
    async with asyncio.timeout(60):
        while not all(copy.exists() and b"carol" in copy.read_bytes() for copy in copies):
            await asyncio.sleep(0.1)
    for copy in copies:
        copy.rename(f"{copy}.aside")
        copy.mkdir()
    assert await ask(c, 1, GRANT) == []
    assert "permission denied" in (before := read(c, 1)), before
    [[owner]] = await ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = '(catalog)'")
    lost = [int(owner), *[i for i in (6, 5, 4) if i != int(owner)][:2]]
    c.stop()
    for copy in copies:
        copy.rmdir()
        os.rename(f"{copy}.aside", copy)
    for i in lost:
        shutil.rmtree(c.dir(i))
    for i in c.members:
        c.start(i)
    c.wait_healthy(5)
    via = min(set(c.members) - set(lost))
    print(accept_loss(c, via))
    assert await ask(c, via, f"{LET_IN}; {GRANT}") == []
    got = [read(c, via), "permission denied" in await ask(c, via, "REFRESH MATERIALIZED VIEW m")]
    assert (said := cli("backup", f"{c.root}/backup", "--url", c.url(via)))[0] == 0, said
    assert await ask(c, via, "DROP VIEW secret CASCADE") == []
    assert (said := cli("restore", f"{c.root}/backup", "--url", c.url(via)))[0] == 0, said
    got += [read(c, via)]
    assert await ask(c, via, "ALTER VIEW w OWNER TO leasegrid; ALTER MATERIALIZED VIEW m OWNER TO leasegrid") == []
    got += [read(c, via), await ask(c, via, "REFRESH MATERIALIZED VIEW m")]
    expected = [before, True, before, "42", []]
    return verdict(expected, got, got == expected)


with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 6) as c:
    sys.exit(asyncio.run(main(c)))
