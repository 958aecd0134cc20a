"""Three of a tablet's stores pause for 45 s. Two acquires fail, with `58000` and `55P03`, which always mean that nothing
was saved. When the stores resume, both leases are granted, to nobody, and block their keys for their whole hour. The
gateway tries to give them back for only 20 s. The control pauses the stores for 12 s."""

import asyncio
import os
import signal
import sys

from lib import ask, cluster, connect, verdict
from pg import PgError

PAUSE = 12 if os.environ.get("CONTROL") else 45


async def acquire(db, key, wait):
    try:
        await db.q(f"SELECT lease_acquire('t', {key}, ttl => '1 hour', wait => '{wait}')")
        return "granted"
    except PgError as e:
        return e.code


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8") as c:
        await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY)")
        owners = {int(owner) for [owner] in await ask(c, 1, "SELECT owner FROM leasegrid.tablets")}
        voters = {node["id"] for node in c.status(1)["nodes"] if node["voter"]}
        paused = sorted(set(c.members) - owners, key=lambda node: node in voters)[:3]
        via = min(owners)
        dbs = [await connect(c, via) for _ in range(2)]
        # A tablet that is in use grants without first saving a new clock ceiling.
        for key, db in enumerate(dbs, 100):
            await db.q(f"SELECT lease_acquire('t', {key}, attach => false)")
        for i in paused:
            c.signal(i, signal.SIGSTOP)
        answers = asyncio.gather(acquire(dbs[0], 0, "5 min"), acquire(dbs[1], 1, "5 s"))
        await asyncio.sleep(PAUSE)
        for i in paused:
            c.signal(i, signal.SIGCONT)
        await answers
        assert not (problems := c.wait_healthy(60)), problems
        held = []
        for key, answer in enumerate(answers.result()):
            if answer not in ("granted", "40003"):
                later = await ask(c, via, f"SELECT lease_acquire('t', {key}, wait => '3 s')")
                held += [f"key {key}: {answer}, then {later}"] if isinstance(later, str) else []
        print("answers:", answers.result())
        return verdict("the key of an acquire that failed is free", held, not held)


sys.exit(asyncio.run(main()))
