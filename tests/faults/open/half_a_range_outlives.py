"""A range lease over two tablets is left to expire, and one tablet's owner dies just before. That part gets a new
term and the other ends. A second client is granted a key of the range and writes it; seconds later the old holder's
write in the same range is saved."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, verdict
from pg import PgError

TTL = 8


async def main():
    with cluster("--split-kib 256 --segment-kib 64") as c:
        await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY, v text, pad text)")
        await ask(c, 1, "INSERT INTO t SELECT g, '', repeat(md5(g::text), 8) FROM generate_series(1, 20000) g")
        await asyncio.sleep(12)  # the table splits and spreads
        first, *rest = await ask(c, 1, "SELECT * FROM leasegrid.tablets WHERE table_name = 't'")
        dying = int(first[4])
        key, other = next((int(t[2]), int(t[4])) for t in rest if int(t[4]) != dying)
        a, b = [n for n in c.members if n not in (dying, other)][:2]
        old, new = await connect(c, a), await connect(c, b)
        token = await old.one(f"SELECT lease_acquire_range('t', 1, {key + 1}, ttl => '{TTL}s')")
        await asyncio.sleep(TTL - 2)
        if not os.environ.get("CONTROL"):
            c.kill(dying)
        later = await new.one(f"SELECT lease_acquire('t', {key}, ttl => '60s', wait => '30s')")
        await new.q(f"UPDATE t SET v = 'new holder' WHERE id = {key}")
        await asyncio.sleep(2)
        try:
            await old.q("UPDATE t SET v = 'old holder' WHERE id = 1")
            got = "saved"
        except PgError as e:
            got = e.code
        row = await ask(c, b, "SELECT v FROM t WHERE id = 1")
        return verdict(
            f"55L01, since token {later} was granted inside the range of {token} 2 s ago",
            f"{got}; row 1 is {row}",
            got == "55L01",
        )


sys.exit(asyncio.run(main()))
