"""Holders of explicit leases update their rows, in turns that overlap. The table's BEFORE trigger takes a while, and
then reads the row. A migration goes ahead of the last writer, which should then fail. But its trigger's read renews the
layout that its commit names. So a write that was planned without the index is saved: a duplicate, with a stale entry.

CONTROL=1 has a trigger that does not read the table."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

READ = "" if os.environ.get("CONTROL") == "1" else "PERFORM FROM slots WHERE id = NEW.id;"
WRITERS = 6
MIGRATION = "BEGIN; ALTER TABLE slots ADD note text; ALTER TABLE slots ADD UNIQUE (code); COMMIT"
SCHEMA = f"""
CREATE TABLE slots (id int PRIMARY KEY, code int);
INSERT INTO slots SELECT n, n FROM generate_series(1, {WRITERS}) n;
CREATE FUNCTION inspect() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN PERFORM pg_advisory_xact_lock(NEW.id); {READ} RETURN NEW; END $$;
CREATE TRIGGER inspect BEFORE UPDATE ON slots FOR EACH ROW EXECUTE FUNCTION inspect()
"""


async def outcome(conn, sql):
    try:
        await conn.q(sql)
        return conn.tag
    except PgError as error:
        return error.code


async def main(c):
    gate, admin = await connect(c, 1), await connect(c, 2)
    await admin.q(SCHEMA)
    holders = {key: await connect(c, 3) for key in range(1, WRITERS + 1)}
    for key, holder in holders.items():
        await holder.q(f"SELECT lease_acquire('slots', {key}, ttl => '80s')")
        # Each trigger waits until this is unlocked.
        await gate.q(f"SELECT pg_advisory_lock({key})")
    writes, migration = [], None
    for key, holder in holders.items():
        writes.append(asyncio.create_task(outcome(holder, f"UPDATE slots SET code = {100 + key} WHERE id = {key}")))
        await asyncio.sleep(0.7)
        if migration:
            await gate.q(f"SELECT pg_advisory_unlock({key - 1})")
        else:
            migration = asyncio.create_task(outcome(admin, MIGRATION))
        await asyncio.wait([migration], timeout=2)
        if migration.done():
            break
    await gate.q("SELECT pg_advisory_unlock_all()")
    print("migration:", await migration, "writes:", await asyncio.gather(*writes))
    for holder in holders.values():
        await holder.q("SELECT lease_release()")
    rows = await admin.q("SELECT id, code FROM slots ORDER BY id")
    unlisted = [row for row in rows if await admin.q(f"SELECT id, code FROM slots WHERE code = {row[1]}") != [row]]
    copies = [await outcome(admin, f"INSERT INTO slots VALUES (-{key}, {code})") for key, code in unlisted]
    got = f"it misses {unlisted}, and inserts of the same codes give {copies}"
    return verdict("the index finds every row", got, not unlisted)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
