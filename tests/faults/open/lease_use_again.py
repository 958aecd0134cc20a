"""A transaction whose lease was taken over can commit its old write after all, and so overwrites an acknowledged
update. A uses a lease and updates the row. B takes the lease over with lease_use, updates the row and commits. A's
unsaved write must now be refused. But if A calls lease_use again before COMMIT (or acquires again with the same
request_id, and reads), the write that it computed before B's is saved. It happens at SERIALIZABLE too."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with cluster("--memory-mib 512 --row-cache-mib 32") as c:
        a, b = await connect(c, 1), await connect(c, 2)
        await a.q("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
        await a.q("INSERT INTO accounts VALUES (1, 0), (2, 0), (3, 0)")
        bad = 0
        for key, level, named in (1, "READ COMMITTED", False), (2, "SERIALIZABLE", False), (3, "READ COMMITTED", True):
            acquire = (
                f"SELECT lease_acquire('accounts', {key}, ttl => '1 min', attach => {named}, request_id => 'job {key}')"
            )
            token = await a.one(acquire)
            use = f"SELECT lease_use('accounts', {key}, {token})"
            await a.q(f"BEGIN ISOLATION LEVEL {level}")
            if not named:
                await a.q(use)
            await a.q(f"UPDATE accounts SET balance = balance + 1 WHERE id = {key}")
            for sql in (
                f"BEGIN ISOLATION LEVEL {level}",
                use,
                f"UPDATE accounts SET balance = balance + 100 WHERE id = {key}",
                "COMMIT",
            ):
                await b.q(sql)
            try:
                if not CONTROL:
                    await a.q(f"{acquire}; SELECT * FROM accounts WHERE id = {key}" if named else use)
                await a.q("COMMIT")
                outcome = a.tag
            except PgError as e:
                outcome = e.code
                await a.q("ROLLBACK")
            balance = await b.one(f"SELECT balance FROM accounts WHERE id = {key}")
            print(level, "again by", "request_id" if named else "lease_use")
            bad |= verdict(
                "A fails with 55L01, and B's 100 stays",
                f"A: {outcome}, balance {balance}",
                outcome != "COMMIT" and balance == "100",
            )
        return bad


sys.exit(asyncio.run(main()))
