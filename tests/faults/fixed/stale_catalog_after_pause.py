"""A node that was paused (or cut off) while a definition changed is never told of the change, and does not look
when it is back. Its next statement, however much later, is planned from the old catalog, and nothing refuses that
plan unless it reaches a tablet of the table itself. So after a table has been swapped by renaming, a lookup or
UPDATE through an index silently finds no row, and ON CONFLICT DO NOTHING drops a row for a clash in the old table.
A restarted sequence gives a value again, and a dropped constraint still rejects rows."""

import asyncio
import os
import signal
import sys

from lib import cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"
NODE = 8


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16") as c:
        admin, client, bad = await connect(c, 1), await connect(c, NODE), 0

        async def while_away(*statements):
            await asyncio.sleep(1.5)
            if not CONTROL:
                c.signal(NODE, signal.SIGSTOP)
                await asyncio.sleep(3)
            for sql in statements:
                rows = await admin.q(sql)
            if not CONTROL:
                c.signal(NODE, signal.SIGCONT)
                await asyncio.sleep(1)
                assert not (problems := c.wait_healthy(60)), problems
                await asyncio.sleep(3)
            return rows

        async def answer(sql):
            try:
                return await client.q(sql), client.tag
            except PgError as e:
                return str(e)

        for name in "users", "users_new", "rates", "rates_new", "mails", "mails_new":
            await admin.q(f"CREATE TABLE {name} (id int PRIMARY KEY, email text UNIQUE, n int DEFAULT 0)")
        await admin.q("INSERT INTO users_new VALUES (1, 'ann@x'); INSERT INTO rates_new VALUES (1, 'ann@x')")
        await admin.q("INSERT INTO mails VALUES (1, 'ann@x')")
        await admin.q(
            "CREATE SEQUENCE s CACHE 10; CREATE TABLE t (id int PRIMARY KEY, q int CONSTRAINT small CHECK (q < 10))"
        )
        await admin.q("CREATE INDEX ON t (q)")
        await client.q("SELECT nextval('s')")

        swap = "BEGIN; ALTER TABLE {0} RENAME TO {0}_old; ALTER TABLE {0}_new RENAME TO {0}; COMMIT"
        await while_away(swap.format("users"))
        got = await answer("SELECT id FROM users WHERE email = 'ann@x'")
        bad += verdict("the row of the table that is now called users", got, got == ([["1"]], "SELECT 1"))

        await while_away(swap.format("rates"))
        got = await answer("UPDATE rates SET n = n + 1 WHERE email = 'ann@x'")
        bad += verdict("UPDATE 1", got, got == ([], "UPDATE 1"))

        await while_away(swap.format("mails"))
        got = await answer("INSERT INTO mails VALUES (1, 'ann@x') ON CONFLICT (email) DO NOTHING")
        bad += verdict("INSERT 0 1, as the table that is now called mails is empty", got, got == ([], "INSERT 0 1"))

        given = await while_away("ALTER SEQUENCE s RESTART", "SELECT nextval('s') FROM generate_series(1, 5)")
        got = await answer("SELECT nextval('s')")
        bad += verdict(f"none of the values given since the restart, {given}", got, got[0][0] not in given)

        await while_away("ALTER TABLE t DROP CONSTRAINT small")
        got = await answer("INSERT INTO t VALUES (1, 50)")
        bad += verdict("INSERT 0 1, as the constraint was dropped", got, got == ([], "INSERT 0 1"))
        return int(bad > 0)


sys.exit(asyncio.run(main()))
