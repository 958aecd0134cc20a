"""An open transaction has loaded prices when its node stalls. A migration locks the table, and converts it to cents.
Then the table's owner dies. The load's COMMIT must fail, but saves the old prices. In the control the owner lives."""

import asyncio
import os
import signal
import sys

from lib import ask, cluster, connect, verdict

OWNER = "SELECT owner FROM leasegrid.tablets WHERE table_name = 'offers'"


async def main(c):
    assert await ask(c, 1, "CREATE TABLE offers (id int PRIMARY KEY, price int)") == []
    [[owner]] = await ask(c, 1, OWNER)
    gateway, other = [node for node in c.members if node != int(owner)][-2:]
    loader = await connect(c, gateway)
    await loader.q("INSERT INTO offers VALUES (-1, 5)")
    await loader.q("BEGIN; COPY offers FROM STDIN", b"".join(b"%d\t5\n" % key for key in range(100_001)))
    c.signal(gateway, signal.SIGSTOP)
    migrated = await ask(c, other, "BEGIN; LOCK TABLE offers; UPDATE offers SET price = price * 100; COMMIT")
    assert migrated == [], migrated
    c.signal(gateway, signal.SIGCONT)
    assert not (problems := c.wait_healthy(30)), problems
    if not os.environ.get("CONTROL"):
        [[owner]] = await ask(c, other, OWNER)
        c.kill(int(owner))
    print("the commit:", *await asyncio.gather(loader.q("COMMIT"), return_exceptions=True))
    got = await ask(c, c.running()[0], "SELECT price, count(*) FROM offers GROUP BY 1 ORDER BY 1")
    return verdict([["500", "1"]], got, got == [["500", "1"]])


with cluster("--memory-mib 512 --row-cache-mib 16") as c:
    sys.exit(asyncio.run(main(c)))
