"""All disks stall for four seconds, as when they share a device. A tablet that is saving meanwhile is taken from its
healthy owner, "which cannot reach its stores", and a bystander's open transaction fails with 40001. In the control no
disk stalls."""

import asyncio
import os
import sys
import tempfile
from pathlib import Path

from hung_disk import disks_that_can_hang
from lib import PgError, cluster, connect, verdict


async def main(c, hung):
    bystander, writer = await connect(c, 1), await connect(c, 2)
    await writer.q("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0)")
    await bystander.q("BEGIN; UPDATE t SET n = 1 WHERE id = 1")
    if not os.environ.get("CONTROL"):
        hung.touch()
    write = asyncio.create_task(writer.q("UPDATE t SET n = 1 WHERE id = 2"))
    await asyncio.sleep(4)
    assert write.done() != hung.exists(), "the write must wait for the disks"
    hung.unlink(missing_ok=True)
    await write
    # Control saves this after any verdict that has waited for its disks.
    await writer.q("CREATE TABLE later (id int PRIMARY KEY)")
    try:
        await bystander.q("COMMIT")
        rows = await writer.q("SELECT sum(n) FROM t")
    except PgError as error:
        rows = str(error)
    evictions = sum(log.read_text().count("cannot reach its stores") for log in Path(c.root).glob("*.log"))
    return verdict(expected := ([["2"]], 0), (rows, evictions), (rows, evictions) == expected)


with tempfile.TemporaryDirectory() as folder, disks_that_can_hang(folder) as hung, cluster() as c:
    sys.exit(asyncio.run(main(c, hung)))
