"""In a restored cluster, pg_xact_status says `aborted`, which is documented as final, of a transaction that
committed before the backup and whose rows were restored. A backup leaves out the records of commits, and a missing
record of a recent id reads as an abort. A client that settles an unknown outcome after the switch to the new
cluster applies its write a second time. NULL or `committed` would be true."""

import asyncio
import os
import sys

from cluster import cli
from lib import PORT, ask, cluster, connect, verdict

CONTROL = os.environ.get("CONTROL")
FLAGS = "--memory-mib 512 --row-cache-mib 16 --threads 1"


async def run(c, *statements):
    for sql in statements:
        assert not isinstance(got := await ask(c, 1, sql), str), (sql[:80], got)
    return got


async def main():
    with cluster(FLAGS, 6) as old, cluster(FLAGS, 6, PORT + 10) as new:
        await run(old, "CREATE TABLE payments (id serial PRIMARY KEY, amount int)")
        conn = await connect(old, 1)
        await conn.q("BEGIN; INSERT INTO payments (amount) VALUES (100)")
        id = await conn.one("SELECT pg_current_xact_id()")
        await conn.q("COMMIT")
        print(cli("backup", f"{old.root}/backup", "--url", old.url(1)))
        print(cli("restore", "--trust-dates", f"{old.root}/backup", "--url", new.url(1)))
        asked = old if CONTROL else new
        print("its row:", await run(asked, "SELECT * FROM payments"))
        got = await ask(asked, 1, f"SELECT pg_xact_status('{id}')")
        return verdict("committed, or NULL, or an error", got, got != [["aborted"]])


sys.exit(asyncio.run(main()))
