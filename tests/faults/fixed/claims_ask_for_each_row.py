"""A queue's worker passes over jobs that others hold or have done. However it asks, that must take neither a request for
each of them nor a look at the whole backlog. In the control there is one to pass."""

import asyncio
import os
import re
import sys

from lib import cluster, connect, owner_requests, verdict

PASSED = 1 if os.environ.get("CONTROL") == "1" else 1000
JOBS = """CREATE TABLE jobs (id uuid PRIMARY KEY, due int, state text, at timestamptz, body text);
CREATE INDEX ON jobs (state, due); CREATE TABLE few (id int PRIMARY KEY, due int, state text); CREATE INDEX ON few (due);
INSERT INTO few SELECT g, g, 'ready' FROM generate_series(1, 2000) g;
INSERT INTO jobs SELECT md5(g::text)::uuid, g, 'ready', '2020-01-01', md5('a' || g) || md5('b' || g) || md5('c' || g)
FROM generate_series(1, 40000) g"""
SKIP = "SELECT due FROM {} WHERE state = 'ready' ORDER BY due {} FOR UPDATE SKIP LOCKED"
TRY = "SELECT due FROM {} WHERE state = 'ready' AND pg_try_advisory_xact_lock(due) ORDER BY {} LIMIT 1"
TAKE = "UPDATE few SET state = 'run' WHERE id = ({}) RETURNING due"
NEXT = "SELECT id FROM {} WHERE state = 'ready' ORDER BY due LIMIT 1 FOR UPDATE"
# Each with the row limit of its Execute message, if it has one, and how many jobs it takes.
CLAIMS = [
    (SKIP.format("jobs", "LIMIT 1"), None, 1),
    (SKIP.format("jobs", "LIMIT 500"), None, 500),
    (SKIP.format("few", "LIMIT 1"), 1, 1),
    (SKIP.format("few", ""), 1, 1),
    (TAKE.format(SKIP.format("few", "LIMIT 1")), 1, 1),
    (f"DECLARE c CURSOR FOR {SKIP.format('jobs', '')}; FETCH 1 FROM c", None, 1),
    (TRY.format("few", "id"), None, 1),
    (TRY.format("jobs", "due"), 1, 1),
]
ORDERED = [
    TRY.format("jobs", "due"),
    "SELECT due FROM jobs WHERE state = 'ready' AND at <= clock_timestamp() ORDER BY due LIMIT 1",
    "SELECT due FROM jobs WHERE state = 'ready' AND at <= clock_timestamp() ORDER BY due LIMIT 1 FOR UPDATE SKIP LOCKED",
]


async def execute(db, sql, rows):
    """As `db.q` for one column, by the extended protocol."""
    limit = rows.to_bytes(4, "big")
    messages = [(b"P", b"\0" + sql.encode() + bytes(3)), (b"B", bytes(8)), (b"E", b"\0" + limit), (b"S", b"")]
    db.w.write(b"".join(kind + (len(body) + 4).to_bytes(4, "big") + body for kind, body in messages))
    found = []
    while (message := await db._next())[0] != b"Z":
        assert message[0] != b"E", message
        found += [[message[1][6:].decode()]] * (message[0] == b"D")
    return found


async def past_held(c, db, tablets):
    others, faults = await connect(c, 2), []
    await others.q(f"BEGIN; SELECT pg_advisory_xact_lock(g) FROM generate_series(1, {PASSED}) g")
    for table in ("jobs", "few"):
        await others.q(f"SELECT FROM {table} WHERE due <= {PASSED} FOR UPDATE")
    for sql, limit, count in CLAIMS:
        counts, wanted = [], [[str(PASSED + 1 + nth)] for nth in range(count)]
        for _ in range(3):
            await db.q("BEGIN")
            before = owner_requests(c, 1)
            rows = await (execute(db, sql, limit) if limit else db.q(sql))
            counts.append(owner_requests(c, 1) - before)
            await db.q("ROLLBACK")
            faults += [(sql, rows[:3])] * (rows != wanted)
        print(counts, sql)
        faults += [(sql, counts)] * (min(counts) > 40 + 25 * (await tablets() if "jobs" in sql else 1))
    await others.q("ROLLBACK")
    return faults


async def past_done(c, db, table, change):
    """The worker waits for the first job, whose holder then does it and all that follow."""
    first = await connect(c, 2)
    await first.q(f"BEGIN; {NEXT.format(table)}")
    start = int(await first.one(f"SELECT min(due) FROM {table} WHERE state = 'ready'"))
    waiter = asyncio.create_task(db.q(f"SELECT due FROM {table} WHERE id IN ({NEXT.format(table)})"))
    while not await first.q("SELECT FROM leasegrid.leases WHERE NOT granted"):
        await asyncio.sleep(0.05)
    before = owner_requests(c, 1)
    await first.q(f"{change} WHERE state = 'ready' AND due < {start + PASSED}; COMMIT")
    rows, asked = await waiter, owner_requests(c, 1) - before
    print(asked, change)
    return [(change, rows, asked)] * (rows != [[str(start + PASSED)]] or asked > 500)


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16 --split-kib 1024", 6) as c:
        db, faults = await connect(c, 1), []

        async def tablets():
            return int(await db.one("SELECT count(*) FROM leasegrid.tablets WHERE table_name = 'jobs'"))

        await db.q(JOBS)
        while await tablets() < 3:
            await asyncio.sleep(0.1)
        for sql in ORDERED:
            plan = str(await db.q(f"EXPLAIN ANALYZE {sql}"))
            read = re.search(r"Read by lookups: (\d+)", plan)
            faults += [plan] * (not read or not 0 < int(read[1]) < 200)
        faults += await past_held(c, db, tablets)
        faults += await past_done(c, db, "few", "UPDATE few SET state = 'done'")
        faults += await past_done(c, db, "jobs", "DELETE FROM jobs")
        return verdict("the next jobs, in few requests", faults, not faults)


sys.exit(asyncio.run(main()))
