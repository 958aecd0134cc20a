"""0.4.0 overwrites segments in a large UPDATE. After the upgrade a scrub and `status` must say so, lost rows must fail
rather than seem deleted, and `accept-loss` must keep the others. It needs root, and $LEASEGRID_V4."""

import asyncio
import os
import sys

import cluster
from cluster import cli
from disks import small_disks
from lib import ask, verdict
from loss import accept_loss, is_asked_for

ROWS, NEW = 310_000, cluster.BIN
KEYS = range(1000, ROWS, 10_000)


async def look_up(c):
    return [await ask(c, 3, f"SELECT k FROM docs WHERE k = {k}") for k in KEYS]


async def main(c):
    assert await ask(c, 1, "CREATE TABLE docs (k int PRIMARY KEY, size int, body text)") == []
    rows = f"SELECT g, 200000 * (g BETWEEN 30001 AND 34200)::int, '' FROM generate_series(1, {ROWS}) g"
    assert await ask(c, 1, f"INSERT INTO docs {rows}") == []
    assert await ask(c, 1, "UPDATE docs SET body = repeat('x', size)", 200) == []
    c.kill(*c.members)
    cluster.BIN = NEW
    # `finalize` refuses the shared key that 0.4.0 made.
    assert (said := cli("init", "--dir", f"{c.root}/new-secrets"))[0] == 0, said
    os.replace(f"{c.root}/new-secrets/cluster.pem", f"{c.secrets}/cluster.pem")
    for i in c.members:
        c.start(i)
    assert not (problems := c.wait_healthy(60)), problems
    print(said := cli("finalize", "--dir", c.dir(1)))
    assert said[0] == 0
    await asyncio.sleep(3)
    print(scrub := cli("scrub", "--dir", c.dir(1)))
    is_reported = await is_asked_for(c, 1)
    print(c.status(1)["problems"])
    before = await look_up(c)
    print(accept_loss(c, 1)[-1500:])
    kept = [[] if isinstance(rows, str) else rows for rows in before]
    got = scrub[0], is_reported, [] in before, [] in kept, c.wait_healthy(60), await look_up(c) == kept
    expected = 1, True, False, True, None, True
    return verdict(expected, got, got == expected)


cluster.BIN = os.environ["LEASEGRID_V4"]
with small_disks("tmpfs", 400, range(1, 9), "--segment-kib 128 --split-kib 64000000") as c:
    code = asyncio.run(main(c))
sys.exit(code)
