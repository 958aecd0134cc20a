"""A stale holder's INSERT is saved if it ends with RETURNING lease_release(). The release runs before the row is
written, and makes the connection forget the lease that it has lost. The INSERT is then an ordinary one. Here the
lease expires, a successor takes the key, makes the row and deletes it, and the old holder brings it back. For the
same reason a table with require_lease refuses this INSERT from a holder whose lease is live, and the lease is gone."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"


async def code(conn, sql):
    try:
        await conn.q(sql)
        return conn.tag
    except PgError as e:
        return e.code


async def main():
    with cluster("--memory-mib 512 --row-cache-mib 32") as c:
        old, new = await connect(c, 1), await connect(c, 2)
        release = "; SELECT lease_release()" if CONTROL else " RETURNING lease_release()"
        await old.q("CREATE TABLE shipments (id int PRIMARY KEY, status text)")
        stale = int(await old.one("SELECT lease_acquire('shipments', 42, ttl => '200ms')"))
        fresh = int(await new.one("SELECT lease_acquire('shipments', 42)"))
        assert fresh > stale
        await new.q("INSERT INTO shipments VALUES (42, 'booked')")
        await new.q("DELETE FROM shipments WHERE id = 42 RETURNING lease_release()")
        answer = await code(old, "INSERT INTO shipments VALUES (42, 'from the stale holder')" + release)
        got = answer, await new.q("SELECT * FROM shipments")
        bad = verdict(("55L01", []), got, got == ("55L01", []))

        live = await connect(c, 3)
        await live.q("CREATE TABLE guarded (id int PRIMARY KEY, status text)")
        await live.q("ALTER TABLE guarded SET (require_lease = true)")
        await live.q("SELECT lease_acquire('guarded', 42, ttl => '1 min')")
        answer = await code(live, "INSERT INTO guarded VALUES (42, 'booked')" + release)
        rows = await new.q("SELECT * FROM guarded")
        return bad | verdict(
            "with require_lease, a live holder saves its row", (answer, rows), rows == [["42", "booked"]]
        )


sys.exit(asyncio.run(main()))
