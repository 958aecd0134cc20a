"""A node that was paused while definitions changed goes on using the old ones in its next statement, however long
it has been healthy again. Tablets catch that for reads and writes, but not for these: nextval uses the old
increment and the old MAXVALUE, and lease_revoke acts on the table that used to have the name, so it ends another
holder's lease and leaves the one that was meant."""

import asyncio
import os
import signal
import sys

from lib import cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"


async def code(conn, sql):
    try:
        return await conn.q(sql)
    except PgError as e:
        return e.code


async def main():
    with cluster("--memory-mib 512 --row-cache-mib 32") as c:
        admin = await connect(c, 1)
        await admin.q(
            "CREATE SEQUENCE s; CREATE TABLE live (id int PRIMARY KEY); CREATE TABLE staged (id int PRIMARY KEY)"
        )
        seven, eight = await connect(c, 7), await connect(c, 8)
        for conn in seven, eight:
            await conn.q("SELECT nextval('s')")
        await asyncio.sleep(2.5)
        if not CONTROL:
            c.signal(7, signal.SIGSTOP), c.signal(8, signal.SIGSTOP)
        await asyncio.sleep(3)
        await admin.q("ALTER SEQUENCE s INCREMENT BY 100 MAXVALUE 1000")
        await admin.q("ALTER TABLE live RENAME TO retired; ALTER TABLE staged RENAME TO live")
        c.signal(7, signal.SIGCONT), c.signal(8, signal.SIGCONT)
        assert not c.wait_healthy(60)
        await asyncio.sleep(3)
        await admin.q("SELECT setval('s', 950)")
        value = await code(seven, "SELECT nextval('s')")
        bad = verdict("2200H: 1050 is past MAXVALUE 1000", value, value == "2200H")
        await admin.q("SELECT lease_acquire('live', 1, ttl => '1 min'), lease_acquire('retired', 1, ttl => '1 min')")
        revoked = await code(eight, "SELECT lease_revoke('live', 1)")
        left = [row[0] for row in await admin.q("SELECT table_name FROM leasegrid.leases")]
        return bad | verdict(
            "after lease_revoke('live', 1) the lease in 'retired' is left",
            f"{revoked}; left: {left}",
            left == ["retired"] or revoked == "40001" and len(left) == 2,
        )


sys.exit(asyncio.run(main()))
