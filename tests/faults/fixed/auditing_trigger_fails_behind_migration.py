"""In a READ COMMITTED block, an insert waits behind ADD COLUMN, and should then start again. If its BEFORE trigger has
written an audit row, it fails with 40001 instead, and so does its block. PostgreSQL 18 saves it.

CONTROL=1 has an AFTER trigger."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
SCHEMA = f"""
CREATE TABLE orders (id int PRIMARY KEY);
CREATE TABLE audit (id int);
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO audit VALUES (NEW.id); RETURN NEW; END $$;
CREATE TRIGGER note {"AFTER" if CONTROL else "BEFORE"} INSERT ON orders FOR EACH ROW EXECUTE FUNCTION note()
"""


async def outcome(conn, sql):
    try:
        await conn.q(sql)
        return conn.tag
    except PgError as error:
        return error.code


async def until_waiting(task, watcher):
    while not task.done() and not await watcher.q("SELECT FROM leasegrid.leases WHERE NOT granted"):
        await asyncio.sleep(0.05)


async def main(c):
    writer, admin, watcher = [await connect(c, node) for node in (1, 2, 3)]
    await admin.q(SCHEMA)
    await writer.q("BEGIN; SELECT 1")
    await admin.q("BEGIN; ALTER TABLE orders ADD note text")
    insert = asyncio.create_task(outcome(writer, "INSERT INTO orders (id) VALUES (1)"))
    await until_waiting(insert, watcher)
    await admin.q("COMMIT")
    got = (await insert, await outcome(writer, "COMMIT"), await watcher.one("SELECT count(*) FROM audit"))
    return verdict(("INSERT 0 1", "COMMIT", "1"), got, got == ("INSERT 0 1", "COMMIT", "1"))


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
