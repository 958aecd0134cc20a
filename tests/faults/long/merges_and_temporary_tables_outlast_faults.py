"""Transfers by MERGE, by writes in WITH and through temporary tables add up while nodes are killed and paused, and so
does each refresh of a materialized view. A session whose node was away for long is ended, and does not mistake a
permanent table for its temporary one."""

import asyncio
import itertools
import random
import signal
import sys

from lib import ask, cluster, connect, verdict
from pg import BROKEN, PgError

TABLES = """
    CREATE SCHEMA bank; CREATE TABLE bank.accounts (id int PRIMARY KEY, n int); CREATE INDEX ON bank.accounts (n);
    INSERT INTO bank.accounts SELECT g, 0 FROM generate_series(0, 19) g;
    CREATE TABLE bank.moves (transfer int, id int, n int); CREATE TABLE mine (n int);
    CREATE MATERIALIZED VIEW bank.copy AS TABLE bank.accounts
"""
MERGE = "MERGE INTO bank.accounts a USING s ON a.id = s.id WHEN MATCHED AND a.n < 1e6 THEN UPDATE SET n = a.n + s.n"
LOG = "INSERT INTO bank.moves TABLE s"
TRANSFERS = [
    f"WITH s (transfer, id, n) AS ({{}}), logged AS ({LOG}) {MERGE}",
    f"CREATE TEMP TABLE s (transfer, id, n) ON COMMIT DROP AS {{}}; {LOG}; {MERGE}",
]
REFRESH = "REFRESH MATERIALIZED VIEW bank.copy"
UNBALANCED = "SELECT id FROM bank.accounts a WHERE n <> (SELECT coalesce(sum(n), 0) FROM bank.moves WHERE id = a.id)"


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16") as c:
        await ask(c, 1, TABLES)
        numbers, confirmed, sums, errors, done = itertools.count(), set(), set(), set(), asyncio.Event()

        async def work(sql):
            conn = None
            while not done.is_set():
                number, (a, b) = next(numbers), random.sample(range(20), 2)
                try:
                    conn = conn or await connect(c, random.choice(c.running()))
                    await conn.q(sql.format(f"VALUES ({number}, {a}, 1), ({number}, {b}, -1)"))
                    confirmed.update([number] * (sql != REFRESH))
                    sums.add(str(await conn.q("SELECT count(*), sum(n) FROM bank.copy")))
                except (PgError, OSError) as error:
                    errors.add(getattr(error, "code", BROKEN))
                    conn = conn and conn.close()

        workers = [asyncio.create_task(work(sql)) for sql in [*TRANSFERS, *TRANSFERS, REFRESH]]
        for node in random.sample(list(c.members), 4):
            await asyncio.sleep(4)
            c.kill(node)
            await asyncio.sleep(4)
            c.start(node)
        assert not (problems := await asyncio.to_thread(c.wait_healthy, 120)), problems

        killed = await connect(c, 7)
        await killed.q("CREATE TEMP TABLE mine (n int)")
        c.kill(7)
        absent = await connect(c, 8)
        await absent.q("CREATE TEMP TABLE mine (n int)")
        c.signal(8, signal.SIGSTOP)
        while await ask(c, 1, "SELECT FROM pg_class WHERE relname = 'mine' AND relpersistence = 't'"):
            await asyncio.sleep(1)
        c.signal(8, signal.SIGCONT)
        try:
            got = await absent.q("INSERT INTO mine VALUES (1)")
        except PgError as error:
            got = error.code
        bad = verdict("the session that was away is ended", got, got in ("57P01", BROKEN))

        done.set()
        await asyncio.gather(*workers)
        saved = {
            int(number): int(rows)
            for number, rows in await ask(c, 1, "SELECT transfer, count(*) FROM bank.moves GROUP BY 1")
        }
        bad += verdict(f"all {len(confirmed)} confirmed are saved", confirmed - set(saved), confirmed <= set(saved))
        bad += verdict("each once, and whole", set(saved.values()), set(saved.values()) == {2})
        bad += verdict("the accounts agree", got := await ask(c, 1, UNBALANCED), not got)
        bad += verdict("each refresh adds up", sums, sums == {"[['20', '0']]"})
        bad += verdict(
            "errors can be retried", errors, all(code[:2] in ("40", "57", "58") for code in errors - {BROKEN})
        )
        return int(bad > 0)


sys.exit(asyncio.run(main()))
