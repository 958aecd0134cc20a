"""`accept-loss` can destroy the values of rows that it did not name, and then exit with 0.

A tablet whose log is lost starts again with a layout that has no columns. Until the command's last step, REINDEX,
it may be merged with a neighbour that lost only some rows. The merged tablet takes the layout of the first, and the
next compaction writes the neighbour's surviving rows again with no columns. It only takes a pause of up to a minute
before the last step. Here clients hold leases for 40 s, for which the command is documented to wait."""

import asyncio
import glob
import os
import re
import sys

from cluster import cli
from lib import ask, cluster, verdict

CONTROL = bool(os.environ.get("CONTROL"))
NAMES, ROWS = "abcdefghijkl", 50000


def named_keys(shown, table):
    keys = set()
    for line in re.findall(rf'table "{table}": (?:all )?keys? ?(.*)', shown):
        low, below, upto = (re.search(rf"{word} (\d+)", line) for word in ("from", "below", "including"))
        keys.update(
            [int(line)]
            if line.isdigit()
            else range(int(low[1]) if low else 0, int(below[1]) if below else int(upto[1]) + 1 if upto else ROWS)
        )
    return keys


async def fill(c, table):
    await ask(c, 1, f"CREATE TABLE {table} (k int PRIMARY KEY, v text NOT NULL)")
    for a in range(0, ROWS, 1000):
        assert [] == await ask(
            c, 1, f"INSERT INTO {table} SELECT g, repeat(md5(g::text), 2) FROM generate_series({a}, {a + 999}) g"
        )


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --split-kib 64", 12) as c:
        await asyncio.gather(*(fill(c, table) for table in NAMES))
        await asyncio.sleep(14)

        def tablets(via, table):
            return ask(c, via, f"SELECT start_key, stores, trouble FROM leasegrid.tablets WHERE table_name = '{table}'")

        catalog = (await tablets(1, "(catalog)"))[0][1].strip("{}").split(",")
        lost = [i for i in c.members if str(i) not in catalog][:3]
        via = next(i for i in c.members if i not in lost)
        c.kill(*lost)
        # The bug needs an emptied tablet followed by two that lost some rows. To make that likely, every segment of these tables
        # also loses its first three shards, while the other nodes are stopped.
        await asyncio.sleep(7)
        others = c.running()
        c.kill(*others)
        for file in glob.glob(f"{c.root}/node-*/segments/*-[012]-*"):
            if int(os.path.basename(file).split("-")[0], 16) > 1:
                os.remove(file)
        [c.start(i) for i in others]
        await asyncio.sleep(6)
        # Clients lease the keys below each table's first lost log. REINDEX waits for them, and merges start at that tablet.
        for table in () if CONTROL else NAMES:
            for _ in range(5):
                if not isinstance(rows := await tablets(via, table), str) and not any(
                    "owner" in (row[2] or "") for row in rows
                ):
                    break
                await asyncio.sleep(1)
            first = next((row[0] for row in rows if "segments lack" not in (row[2] or "")), None)
            if first:
                await ask(
                    c, via, f"SELECT lease_acquire_range('{table}', 0, {first}, ttl => '40s', attach => false)", 5
                )
        named, code = {table: set() for table in NAMES}, 1
        for _ in range(12):
            shown = (await asyncio.to_thread(cli, "accept-loss", "--dir", c.dir(via)))[1]
            if found := re.search(r"--confirm (\w+)", shown):
                code, shown = cli("accept-loss", "--dir", c.dir(via), "--confirm", found[1], timeout=100)
                if "Given up" in shown:
                    named = {table: named[table] | named_keys(shown, table) for table in NAMES}
                if code == 0:
                    break
        print(
            f"nodes {lost} were lost; accept-loss gave up {sum(map(len, named.values()))} of {ROWS * len(NAMES)} rows"
        )
        print(f"accept-loss exits with {code}:", shown.splitlines()[-1])
        assert code == 0
        print("status:", c.wait_healthy(10) or "healthy")
        total = 0
        for table in NAMES:
            rows = await ask(c, via, f"SELECT k, v = repeat(md5(k::text), 2) FROM {table}")
            if isinstance(rows, str):
                return verdict("the rows that were not named", rows, False)
            harmed = sorted(set(range(ROWS)) - named[table] - {int(k) for k, same in rows if same == "t"})
            total += len(harmed)
            if harmed:
                print(
                    f"{table}: {len(harmed)} rows harmed; key {harmed[0]} gives",
                    await ask(c, via, f"SELECT * FROM {table} WHERE k = {harmed[0]}"),
                    "; NULLs in the NOT NULL column:",
                    sum(same is None for _, same in rows),
                )
        return verdict("every row that was not named is intact", f"{total} of them are not", not total)


sys.exit(asyncio.run(main()))
