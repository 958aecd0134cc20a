"""In a block, ON CONFLICT DO NOTHING gives up the lease on a row that it skips. It also gives up the leases that the
statement's own trigger took on that row. Here the trigger notes a repeated sign-up in a child table. Its parent is then
deleted at once, and the block commits an orphan. In PostgreSQL 18 the delete waits, and then fails with 23503.

CONTROL=1 notes the sign-up in a statement of its own."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
SCHEMA = """
CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE);
CREATE TABLE repeats (id serial PRIMARY KEY, user_id int REFERENCES users);
INSERT INTO users VALUES (1, 'a@example.com');
CREATE FUNCTION note_repeat() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN INSERT INTO repeats (user_id) SELECT id FROM users WHERE id = NEW.id; RETURN NEW; END $$
"""
TRIGGER = "CREATE TRIGGER note_repeat BEFORE INSERT ON users FOR EACH ROW EXECUTE FUNCTION note_repeat()"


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
    writer, deleter, watcher = [await connect(c, node) for node in (1, 2, 3)]
    await writer.q(SCHEMA)
    if CONTROL:
        await writer.q("BEGIN; INSERT INTO repeats (user_id) VALUES (1)")
    else:
        await writer.q(TRIGGER)
        await writer.q("BEGIN")
    await writer.q("INSERT INTO users VALUES (1, 'a@example.com') ON CONFLICT DO NOTHING")
    delete = asyncio.create_task(outcome(deleter, "DELETE FROM users WHERE id = 1"))
    await until_waiting(delete, watcher)
    print("the block:", await outcome(writer, "COMMIT"), "the delete:", await delete)
    orphans = await watcher.q("SELECT user_id FROM repeats WHERE user_id NOT IN (SELECT id FROM users)")
    return verdict("no orphan", orphans, not orphans)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
