"""A node hears of a leap, draws ids for a tablet, and dies while that tablet closes for longer than logins wait for it. Its next
run starts below those ids. A keyless row, a release or a `lease_use` that it then sends there must not be taken for the last run's.
`leasegrid_clock` stands in for the leap, and for the match to the microsecond. Arguments choose among the cases."""

import asyncio
import signal
import sys

from lib import cluster, connect, verdict

MINUTE = 60 * 10**6 << 12
ROWS = "INSERT INTO t SELECT generate_series(1, 1000)"
KEYLESS = "(n int)", [], ROWS
LEASED = "(k int PRIMARY KEY)", [f"SELECT lease_acquire('t', {k}, ttl => '60s')" for k in range(2)]
USE = "BEGIN; SELECT lease_use('t', 1, {1})"
# The table, its leases, the last run's statements, the next run's, and their answer. Statements may name the tokens.
CASES = {
    "row": (*KEYLESS, "INSERT INTO t VALUES (0)", []),
    "rows": (*KEYLESS, f"BEGIN; SELECT 1; {ROWS} ON CONFLICT DO NOTHING; SELECT count(*) FROM t", [["1"], ["2000"]]),
    "copy": (*KEYLESS, "COPY t FROM STDIN", []),
    "release": (*LEASED, USE, "BEGIN; SELECT lease_release('t', 0, {0})", [["t"]]),
    "use": (*LEASED, USE, "BEGIN; SELECT lease_use('t', 0, {0}); INSERT INTO t VALUES (0); COMMIT", [["t"]]),
    "range": (*LEASED, USE, "BEGIN; SELECT lease_acquire_range('t', 200, 300, wait => '20s') > 0", [["t"]]),
}


async def across_a_restart(c, columns, acquires, before, after):
    conn = await connect(c, 1)
    await conn.q(f"CREATE TABLE t {columns}")
    rows = await conn.q("SELECT table_name, owner, stores FROM leasegrid.tablets")
    groups = {name: {int(store) for store in stores.strip("{}").split(",")} for name, _, stores in rows}
    owners = {name: int(owner) for name, owner, _ in rows}
    apart = sorted(groups["t"] - {owners["t"], owners["(catalog)"]}, key=lambda n: (n in groups["(catalog)"], -n))
    stalled = {owners["t"], *apart[:2]}
    node = max(set(c.members) - stalled - {owners["(catalog)"]}, key=lambda n: (n not in groups["(catalog)"], n))
    tokens = [await conn.one(sql) for sql in acquires]
    conn = await connect(c, node)
    leap = f"SELECT leasegrid_clock({int(await conn.one('SELECT leasegrid_clock(0)')) + MINUTE})"
    await conn.q("SELECT 't'::regclass")
    await asyncio.sleep(1.3)
    await conn.q(leap)
    await conn.q(before.format(*tokens))
    for i in stalled:
        c.signal(i, signal.SIGSTOP)
    c.kill(node)
    c.start(node)
    await asyncio.sleep(6)
    conn = await connect(c, node)
    await conn.q("SELECT 't'::regclass; SET lock_timeout = '15s'")
    await asyncio.sleep(0.3)
    await conn.q(leap)
    answer = asyncio.create_task(conn.q(after.format(*tokens), b"0\n" * 1000))
    await asyncio.sleep(0.3)
    for i in stalled:
        c.signal(i, signal.SIGCONT)
    [answer] = await asyncio.gather(answer, return_exceptions=True)
    return answer


wrong = {}
for name in sys.argv[1:] or CASES:
    *case, expected = CASES[name]
    with cluster("--memory-mib 256 --row-cache-mib 16 --threads 1", 14) as c:
        if (got := asyncio.run(across_a_restart(c, *case))) != expected:
            wrong[name] = got
sys.exit(verdict({}, wrong, not wrong))
