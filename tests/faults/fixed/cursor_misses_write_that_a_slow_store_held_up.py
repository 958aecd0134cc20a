"""One of six nodes is paused for 2.5 s, so a deposit of 50 waits to be saved. Meanwhile a worker opens a cursor over
the accounts. Once the deposit is acknowledged, the worker acquires that account's lease, fetches it, and adds 1. It
must get 40001 or keep the deposit. In the control the cursor opens 0.1 s into the pause, and not 2 s."""

import asyncio
import os
import signal
import sys

from lib import cluster, connect, verdict
from pg import PgError

OPENS = 0.1 if os.environ.get("CONTROL") == "1" else 2


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        payer, worker = await connect(c, 1), await connect(c, 2)
        await payer.q("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
        await worker.q("INSERT INTO accounts VALUES (1, 100), (2, 100)")
        owners = {int(owner) for (owner,) in await payer.q("SELECT owner FROM leasegrid.tablets")}
        store = max(set(c.members) - owners - {1, 2})

        c.signal(store, signal.SIGSTOP)
        deposit = asyncio.create_task(payer.q("UPDATE accounts SET balance = balance + 50 WHERE id = 1"))
        await asyncio.sleep(OPENS)
        declare = "BEGIN; DECLARE c CURSOR FOR SELECT balance FROM accounts WHERE id BETWEEN 1 AND 9 ORDER BY id"
        opening = asyncio.create_task(worker.q(declare))
        await asyncio.sleep(2.5 - OPENS)
        c.signal(store, signal.SIGCONT)
        await asyncio.gather(deposit, opening)

        await worker.q("SELECT lease_acquire('accounts', 1, ttl => '1 min', wait => '1 min')")
        try:
            balance = int(await worker.one("FETCH c"))
            print("the holder fetched", balance)
            await worker.q(f"UPDATE accounts SET balance = {balance + 1} WHERE id = 1; COMMIT")
            got = await payer.one("SELECT balance FROM accounts WHERE id = 1")
        except PgError as error:
            got = error.code
        return verdict("151, or 40001", got, got in ("151", "40001"))


sys.exit(asyncio.run(main()))
