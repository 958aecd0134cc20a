"""One transaction has LOCK TABLE on `source`, and has changed its row. Only then does another read `source`, and copy from
it. The lock came before that first read, so the copy must wait and get the new row.
In the control there is no read before the copy."""

import asyncio
import os
import sys

from lib import connect, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16 --threads 1", 6) as c:
        holder, got = await connect(c, 2), []
        await holder.q("CREATE TABLE source (k int PRIMARY KEY, v text); CREATE TABLE target (v text)")
        for node in c.members:
            writer = await connect(c, node)
            await holder.q("DELETE FROM source; INSERT INTO source VALUES (1, 'old')")
            await holder.q("BEGIN; LOCK TABLE source; UPDATE source SET v = 'new'")
            await writer.q("BEGIN")
            if not CONTROL:
                await writer.q("SELECT count(*) FROM source")
            copy = asyncio.create_task(writer.one("INSERT INTO target SELECT v FROM source RETURNING v"))
            await asyncio.wait([copy], timeout=0.5)
            await holder.q("COMMIT")
            got.append(await copy)
            await writer.q("COMMIT")
        return verdict(["new"] * 6, got, got == ["new"] * 6)


sys.exit(asyncio.run(main()))
