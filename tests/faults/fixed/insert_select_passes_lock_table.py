"""INSERT .. SELECT waits for a LOCK TABLE on its source, and copies the rows as the holder left them, as PostgreSQL 18
does. The control's SELECT has FOR SHARE."""

import asyncio
import os
import sys

from lib import connect, verdict
from shared import shared_cluster

LOCKING = "FOR SHARE" if os.environ.get("CONTROL") == "1" else ""


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        holder, copier = await connect(c, 1), await connect(c, 2)
        await holder.q("CREATE TABLE source (id int PRIMARY KEY, v text); CREATE TABLE target (v text)")
        await holder.q("INSERT INTO source VALUES (1, 'old')")
        await holder.q("BEGIN; LOCK TABLE source")
        copy = asyncio.create_task(copier.one(f"INSERT INTO target SELECT v FROM source {LOCKING} RETURNING v"))
        await asyncio.wait([copy], timeout=3)
        await holder.q("UPDATE source SET v = 'new'; COMMIT")
        got = await copy
        return verdict("new, as in PostgreSQL 18", got, got == "new")


sys.exit(asyncio.run(main()))
