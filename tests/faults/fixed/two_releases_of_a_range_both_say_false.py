"""Two connections release one live range at once, by keys in different tablets or as an attached lease. Just one must be told
that it was live, and nothing may be left of it. The control takes turns."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict

BY_KEY = "SELECT lease_release('r', {key}, {token})::int"
FORMS = [BY_KEY] * 20 + ["SELECT lease_release({token})::int", "SELECT lease_release()"] * 10


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1 --split-kib 16", 6) as c:
        a, b = await connect(c, 1), await connect(c, 2)
        await a.q("CREATE TABLE r (k int PRIMARY KEY, s text)")
        await a.q("INSERT INTO r SELECT i, repeat(md5(i::text), 4) FROM generate_series(1, 3000) i")
        await asyncio.sleep(7)  # for it to split
        wrong = 0
        for form in FORMS:
            attach = form != BY_KEY
            token = await a.one(f"SELECT lease_acquire_range('r', 1, 3001, ttl => '60s', attach => {attach})")
            calls = [a.one(form.format(key=1, token=token)), b.one(BY_KEY.format(key=3000, token=token))]
            got = [await call for call in calls] if os.environ.get("CONTROL") == "1" else await asyncio.gather(*calls)
            wrong += sorted(got) != ["0", "1"]
        return verdict("0 rounds without just one true", wrong, wrong == 0)


sys.exit(asyncio.run(main()))
