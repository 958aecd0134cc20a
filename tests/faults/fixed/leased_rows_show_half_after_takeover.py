"""Blocks have locked a checking account when its owner dies. Another transaction then changes that, and closes, changes
and opens savings accounts. No block may be shown any of this under a lease, by rows or by a count. In the control the
owner lives and the checking account is left alone, so none may fail."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"
OWNER = "SELECT owner FROM leasegrid.tablets WHERE table_name = 'checking'"
KEY, RANGE = "SELECT lease_acquire('savings', 2)", "SELECT lease_acquire_range('savings', 1, 9)"
READ = "SELECT balance FROM savings WHERE id = 2"
WAYS = [
    [KEY, READ],
    [f"{KEY}; {READ}"],
    [KEY, f"DECLARE c CURSOR FOR {READ}", "FETCH c"],
    [KEY, "SELECT balance FROM savings WHERE number = 2"],
    [RANGE, "SELECT balance FROM savings WHERE id = 1"],
    [RANGE, "SELECT balance FROM savings WHERE id IN (1, 2)"],
    [RANGE, "SELECT sum(a.balance) FROM savings a JOIN savings b USING (balance)"],
    ["ALTER TABLE savings ADD note text", READ],
    ["ALTER TABLE savings ALTER balance TYPE bigint", "SELECT sum(balance) FROM savings"],
    ["LOCK TABLE savings", "CREATE TABLE rest AS TABLE savings"],
    ["UPDATE savings SET balance = 0 WHERE id = 1"],
    ["UPDATE savings SET balance = 0 WHERE number = 1"],
    ["UPDATE savings SET balance = 0 WHERE id = 2 AND balance = 110"],
    ["DELETE FROM savings WHERE id = 1"],
    ["DELETE FROM savings WHERE balance = 100"],
    ["INSERT INTO savings VALUES (1, 1, 0)"],
    ["INSERT INTO savings VALUES (3, 3, 0) ON CONFLICT DO NOTHING"],
    ["MERGE INTO savings USING (VALUES (1)) v (id) ON savings.id = v.id WHEN MATCHED THEN DELETE"],
]


async def outcome(block, messages):
    try:
        for message in messages:
            await block.q(message)
        return "an answer"
    except PgError as error:
        return error.code
    finally:
        await block.q("ROLLBACK; SELECT lease_release()")


async def main(c):
    for table in "checking", "savings":
        await ask(c, 1, f"CREATE TABLE {table} (id int PRIMARY KEY, number int UNIQUE, balance int)")
        await ask(c, 1, f"INSERT INTO {table} VALUES (1, 1, 100), (2, 2, 100)")
    owner = int((await ask(c, 1, OWNER))[0][0])
    node = next(n for n in c.members if n != owner)
    blocks = [await connect(c, node) for _ in WAYS]
    for block in blocks:
        await block.q("BEGIN; SELECT balance FROM checking WHERE id = 1 FOR SHARE")
    move = "DELETE FROM savings WHERE id = 1; UPDATE savings SET balance = 110; INSERT INTO savings VALUES (3, 3, 10)"
    if not CONTROL:
        c.kill(owner)
        move += "; UPDATE checking SET balance = 180 WHERE id = 1"
    await (await connect(c, node)).q(move)
    expected, wrong = "an answer" if CONTROL else "40001", []
    for block, messages in zip(blocks, WAYS, strict=True):
        if (got := await outcome(block, messages)) != expected:
            wrong.append((messages, got))
    return verdict(f"{expected} from each", wrong, not wrong)


with cluster("--memory-mib 256 --row-cache-mib 16") as c:
    sys.exit(asyncio.run(main(c)))
