"""A node hears of a leap, draws ids for rows without a key, and dies. The only node that saw them is silent for longer than logins
wait, and is not replaced, since control is away. The next run's rows must not get the same ids, and so be refused or skipped.
`leasegrid_clock` stands in for the leap, and for the match to the microsecond."""

import asyncio
import signal
import sys
import time

from lib import cluster, connect, verdict
from unanswered import tablets

MINUTE = 60 * 10**6 << 12
ROWS = "INSERT INTO {} VALUES " + ", ".join(["(0)"] * 1000)
CASES = {
    "rows": ROWS,
    "block": f"BEGIN; {ROWS}; COMMIT",
    "later": f"BEGIN; SET lock_timeout = 0; {ROWS} ON CONFLICT DO NOTHING; COMMIT",
    "skip": f"{ROWS} ON CONFLICT DO NOTHING",
    "row": "INSERT INTO {} VALUES (0)",
    "copy": "COPY {} FROM STDIN",
}


def count(c, node, words):
    return open(f"{c.root}/node-{node}.log").read().count(words)


async def across_a_restart(c, statement):
    """The answer, and how many rows were added."""
    # After three false alarms, control takes long enough over a silent node for another to join.
    for i in c.members[-12::3]:
        c.signal(i, signal.SIGSTOP)
        await asyncio.sleep(1.5)
        c.signal(i, signal.SIGCONT)
        assert not (problems := c.wait_healthy(60)), problems
    conn = await connect(c, 1)
    await conn.q("; ".join(f"CREATE TABLE t{n} (n int)" for n in range(16)))
    placed = await tablets(c)
    keeper, keepers = placed.pop("(catalog)")
    voters = {node["id"] for node in c.status(1)["nodes"] if node["voter"]}
    others = set(c.members) - voters - keepers
    control = sorted(voters - {keeper}, key=keepers.__contains__)[:3]
    # With three of its stores paused, a tablet may rightly end its transactions.
    placed = {table: (owner, group) for table, (owner, group) in placed.items() if group.isdisjoint(control)}
    table, owner, node = next(
        (table, owner, node) for table, (owner, group) in placed.items() for node in others - group if owner in others
    )
    conn = await connect(c, node)
    leap = int(await conn.one(f"SELECT leasegrid_clock(0), '{table}'::regclass")) + MINUTE
    await asyncio.sleep(1.3)
    await conn.q(f"SELECT leasegrid_clock({leap}); {ROWS.format(table)}")
    c.signal(owner, signal.SIGSTOP)
    c.kill(node)
    joins = count(c, node, "joined; SQL")
    c.start(node)
    while count(c, node, "joined; SQL") == joins:
        assert node in c.running()
        time.sleep(0.01)
    for i in control:
        c.signal(i, signal.SIGSTOP)
    conn = await connect(c, node)
    await conn.q(f"SELECT '{table}'::regclass")
    await asyncio.sleep(0.3)
    await conn.q(f"SELECT leasegrid_clock({leap + (100 << 12)})")
    answer = asyncio.create_task(conn.q(statement.format(table), b"0\n" * 1000))
    await asyncio.sleep(0.3)
    c.signal(owner, signal.SIGCONT)
    await asyncio.wait([answer], timeout=1)
    for i in control:
        c.signal(i, signal.SIGCONT)
    [answer] = await asyncio.gather(answer, return_exceptions=True)
    return answer, int(await (await connect(c, node)).one(f"SELECT count(*) FROM {table}")) - 1000


wrong = {}
for name in sys.argv[1:] or CASES:
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 18) as c:
        if (got := asyncio.run(across_a_restart(c, CASES[name]))) != ([], 1 if name == "row" else 1000):
            wrong[name] = got
sys.exit(verdict({}, wrong, not wrong))
