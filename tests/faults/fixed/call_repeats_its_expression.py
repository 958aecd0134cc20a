"""An expression that contains nextval, a lease call or set_config is computed again from its start after each such call.
So random(), clock_timestamp() and current_setting() in it give a second value, which may choose another branch.

1. The value drawn from one sequence is used as if it came from another, and an INSERT saves it.
2. An acquire under a test of the clock takes the lease, and answers NULL.
3. current_setting() shows the value that a later set_config() in the same expression gives it."""

import asyncio
import os
import sys

from lib import connect, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with shared_cluster("--memory-mib 512 --row-cache-mib 32", 6) as c:
        a, b = await connect(c, 1), await connect(c, 2)
        await a.q(
            "CREATE SEQUENCE low; CREATE SEQUENCE high START 1000001; CREATE TABLE t (id int PRIMARY KEY, k text)"
        )
        coin = "g % 2 = 0" if CONTROL else "random() < 0.5"
        label = f"CASE WHEN {coin} THEN 'L' || nextval('low') ELSE 'H' || nextval('high') END"
        await a.q(f"INSERT INTO t SELECT g, {label} FROM generate_series(1, 200) g")
        crossed = await a.one("SELECT count(*) FROM t WHERE (k LIKE 'H%') <> (substring(k, 2)::int > 1000000)")

        await b.q("SELECT lease_acquire('t', 1, ttl => '4s')")
        in_time = f"{'now()' if CONTROL else 'clock_timestamp()'} < now() + interval '1s'"
        token = await a.one(f"SELECT CASE WHEN {in_time} THEN lease_acquire('t', 1, wait => '30s') END")
        held = await a.one("SELECT lease_release()")

        await a.q("SET app.x = 'old'")
        both = f"current_setting('app.x') {',' if CONTROL else '||'} set_config('app.x', 'new', false)"
        got = (crossed, (token is not None) == (held == "1"), "".join((await a.q(f"SELECT {both}"))[0]))
        expected = ("0", True, "oldnew")
        return verdict(
            f"{expected}: values of the wrong sequence, a token for the lease, settings", got, got == expected
        )


sys.exit(asyncio.run(main()))
