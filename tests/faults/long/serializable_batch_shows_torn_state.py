"""A SERIALIZABLE transaction that has lost a lease is shown rows that disagree with its earlier reads, if it writes
them in a pipelined batch. It reads checking = 100; that row's owner dies; another transaction moves 50 from
checking to savings. A lone `UPDATE savings .. RETURNING` then fails with 40001, as promised. Sent as a batch of
two, the node swallows that 40001, runs them again, and answers savings = 150: a total of 250 that never existed.
`ROLLBACK TO SAVEPOINT` and a second try, as JDBC's autosave allows, do the same. Only the COMMIT fails."""

import asyncio
import os
import re
import struct
import sys

from lib import cluster, connect, verdict
from pg import _frame as frame

IDS = [1] if os.environ.get("CONTROL") else [1, 2]


async def batch(db, sql, ids):
    def bind(id):
        return frame(b"B", b"\0u\0" + struct.pack("!hhi", 0, 1, 1) + b"%d" % id + bytes(2)) + frame(b"E", bytes(5))

    db.w.write(frame(b"P", b"u\0" + sql.encode() + bytes(3)) + b"".join(map(bind, ids)) + frame(b"S", b""))
    seen = []
    while True:
        kind, body = await db._next()
        if kind == b"D":
            seen.append(int(body[6:]))
        elif kind == b"E":
            seen.append(re.search(rb"\0C(\w{5})\0", body)[1].decode())
        elif kind == b"Z":
            return seen


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16") as c:
        other, db = await connect(c, 1), await connect(c, 1)
        for i in range(6):
            await other.q(
                f"CREATE TABLE t{i} (id int PRIMARY KEY, balance int); INSERT INTO t{i} VALUES (1, 100), (2, 100)"
            )
        owner = {
            name: int(address.split(":")[1]) - c.port
            for name, address in await other.q(
                "SELECT table_name, sql_addr FROM leasegrid.tablets WHERE table_name LIKE 't_'"
            )
        }
        checking = next(t for t in owner if owner[t] != 1)
        savings = next(t for t in owner if owner[t] != owner[checking])
        await db.q("BEGIN ISOLATION LEVEL SERIALIZABLE")
        first = int(await db.one(f"SELECT balance FROM {checking} WHERE id = 1"))
        c.kill(owner[checking])
        await other.q(
            f"UPDATE {checking} SET balance = balance - 50 WHERE id = 1; UPDATE {savings} SET balance = balance + 50 WHERE id = 1"
        )
        seen = await batch(db, f"UPDATE {savings} SET balance = balance WHERE id = $1 RETURNING balance", IDS)
        return verdict(
            "checking 100, and then 40001 (the two always add up to 200)",
            f"checking {first}, and then savings {seen}",
            seen[0] == "40001",
        )


sys.exit(asyncio.run(main()))
