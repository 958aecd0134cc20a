"""INSERT .. ON CONFLICT on a UNIQUE column leases the index entry and then waits for the row. If the index's owner
dies meanwhile and the row is deleted, the statement fails with XX000 'an index entry has no row', as if the index
were corrupt. It has only lost a lease, for which a lone statement is promised a retry by the node, and a
transaction 40001."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16") as c:
        admin = await connect(c, 1)
        for n in range(20):
            await admin.q(f"CREATE TABLE t{n} (id int PRIMARY KEY, email text CONSTRAINT e{n} UNIQUE, v int)")
            await asyncio.sleep(1)
            owner = {name: int(node) for name, node in await admin.q("SELECT table_name, owner FROM leasegrid.tablets")}
            if owner[f"t{n}"] != owner[f"e{n}"]:
                break
        victim, others = owner[f"e{n}"], [i for i in c.members if i != owner[f"e{n}"]]
        a, b = await connect(c, others[0]), await connect(c, others[1])
        await a.q(f"INSERT INTO t{n} VALUES (1, 'ann@x', 0)")
        await a.q(f"BEGIN; SELECT * FROM t{n} WHERE id = 1 FOR UPDATE")
        upsert = asyncio.create_task(
            b.q(f"INSERT INTO t{n} VALUES (2, 'ann@x', 5) ON CONFLICT (email) DO UPDATE SET v = excluded.v")
        )
        await asyncio.sleep(1)
        if not CONTROL:
            c.kill(victim)
            await asyncio.sleep(2)
        try:
            await a.q(f"DELETE FROM t{n} WHERE id = 1")
            await a.q("COMMIT")
        except PgError as e:
            print("the delete failed:", e)
            await a.q("ROLLBACK")
        try:
            await upsert
            got = b.tag
        except PgError as e:
            got = str(e)
        return verdict("INSERT 0 1, or a conflict (40001, 40P01)", got, got[:5] in ("INSER", "40001", "40P01"))


sys.exit(asyncio.run(main()))
