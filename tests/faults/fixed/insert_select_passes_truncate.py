"""A transaction empties a table and loads it again, or changes its definition and its rows. Both take ACCESS EXCLUSIVE
in PostgreSQL, so an `INSERT .. SELECT` from that table waits, and copies the new rows. In the control the transaction
says `LOCK TABLE` first."""

import asyncio
import os
import sys

from lib import connect, verdict
from shared import shared_cluster

LOCK = "LOCK TABLE source;" if os.environ.get("CONTROL") == "1" else ""
CHANGES = [
    "TRUNCATE source; INSERT INTO source VALUES (1, 'new')",
    "ALTER TABLE source ADD COLUMN w int; UPDATE source SET v = 'new'",
]


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16 --threads 1", 6) as c:
        holder, writer, got = await connect(c, 1), await connect(c, 2), []
        await holder.q("CREATE TABLE source (k int PRIMARY KEY, v text); CREATE TABLE target (v text)")
        for change in CHANGES:
            await holder.q("DELETE FROM source; INSERT INTO source VALUES (1, 'old')")
            await holder.q(f"BEGIN; {LOCK} {change}")
            copy = asyncio.create_task(writer.one("INSERT INTO target SELECT v FROM source RETURNING v"))
            await asyncio.wait([copy], timeout=1)
            await holder.q("COMMIT")
            got.append(await copy)
        return verdict(["new", "new"], got, got == ["new", "new"])


sys.exit(asyncio.run(main()))
