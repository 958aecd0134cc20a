"""A migration has locked `source` and changed its row, and waits for a holder's explicit lease. A copier has updated a row and
read `source`. If the holder waits for that row, in whatever way, the copy must go on with the old row. If the holder is idle, or
waits for a stranger, the copy must wait and get the new row."""

import asyncio
import sys

from lib import connect, verdict
from shared import shared_cluster

# What the holder does before it releases its lease, and what the copier must copy.
WAITS = {
    "UPDATE jobs SET v = 'holder' WHERE k = 2": "old",
    "SELECT lease_acquire('jobs', 2, wait => '20s')": "old",
    "UPDATE jobs SET v = 'holder' WHERE k = 3": "new",
    "SELECT pg_sleep(2)": "new",
}


async def in_turn(conn, *statements):
    for statement in statements:
        await conn.q(statement)


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16 --threads 1", 6) as c:
        stranger, copier, migration, holder = [await connect(c, node) for node in (1, 2, 3, 4)]
        await stranger.q(
            "CREATE TABLE source (k int PRIMARY KEY, v text); CREATE TABLE jobs (k int PRIMARY KEY, v text)"
        )
        await stranger.q("CREATE TABLE target (v text); INSERT INTO jobs VALUES (1, ''), (2, ''), (3, '')")
        got = {}
        for wait in WAITS:
            await stranger.q("DELETE FROM source; INSERT INTO source VALUES (1, 'old')")
            await holder.q("SELECT lease_acquire('jobs', 1, ttl => '20s')")
            await migration.q("BEGIN; LOCK TABLE source; UPDATE source SET v = 'new'")
            await copier.q("BEGIN; UPDATE jobs SET v = 'copier' WHERE k = 2; SELECT count(*) FROM source")
            await stranger.q("BEGIN; UPDATE jobs SET v = 'stranger' WHERE k = 3")
            others = asyncio.gather(
                stranger.q("SELECT pg_sleep(2); COMMIT"),
                in_turn(holder, wait, "SELECT lease_release()"),
                migration.q("UPDATE jobs SET v = 'migration' WHERE k = 1; COMMIT"),
            )
            got[wait] = await copier.one("INSERT INTO target SELECT v FROM source RETURNING v")
            await copier.q("COMMIT")
            await others
        return verdict(WAITS, got, got == WAITS)


sys.exit(asyncio.run(main()))
