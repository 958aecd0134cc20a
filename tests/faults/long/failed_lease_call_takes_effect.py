"""Three of a tablet's stores pause for 25 s. `lease_revoke`, `lease_release` and `lease_use` fail with `58000`, which
always means that nothing was saved. When the stores resume, each takes effect: the leases are gone, or taken from their
user. The control pauses the stores for 5 s, and the calls succeed."""

import asyncio
import os
import signal
import sys

from lib import ask, cluster, connect, verdict
from pg import PgError

PAUSE = 5 if os.environ.get("CONTROL") else 25


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8") as c:
        await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY)")
        owners = {int(owner) for [owner] in await ask(c, 1, "SELECT owner FROM leasegrid.tablets")}
        voters = {node["id"] for node in c.status(1)["nodes"] if node["voter"]}
        paused = sorted(set(c.members) - owners, key=lambda node: node in voters)[:3]
        via = min(owners)
        holders = [await connect(c, via) for _ in range(3)]
        tokens = [await db.one(f"SELECT lease_acquire('t', {n}, ttl => '1 hour')") for n, db in enumerate(holders)]
        calls = ["lease_revoke('t', 0)", f"lease_release('t', 1, {tokens[1]})", f"lease_use('t', 2, {tokens[2]})"]
        for i in paused:
            c.signal(i, signal.SIGSTOP)
        answers = asyncio.gather(*(ask(c, via, f"BEGIN; SELECT {call}; COMMIT", 60) for call in calls))
        await asyncio.sleep(PAUSE)
        for i in paused:
            c.signal(i, signal.SIGCONT)
        await answers
        assert not (problems := c.wait_healthy(60)), problems
        false = []
        for n, (call, answer) in enumerate(zip(calls, answers.result(), strict=True)):
            try:
                await holders[n].q(f"INSERT INTO t VALUES ({n})")
                write = "saved"
            except PgError as e:
                write = e.code
            print(f"{call}: {answer}; the holder's next write: {write}")
            if write == "55L01" and isinstance(answer, str) and not answer.startswith("ERROR 40003"):
                false.append(call.split("(")[0])
        return verdict("no call both says that nothing was saved and takes effect", false, not false)


sys.exit(asyncio.run(main()))
