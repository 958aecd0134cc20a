"""A node dies during the COMMIT of a TRUNCATE, which the owners then finish, and the table is filled anew. When the catalog's disks are
lost later, the table must have its new rows after `accept-loss`. In the control the node dies just after it has answered."""

import asyncio
import itertools
import os
import shutil
import sys

from lib import ask, cluster, verdict
from loss import accept_loss
from unanswered import die_in_commit, tablets

CONTROL = os.environ.get("CONTROL") == "1"
TABLES = [f"t{n}" for n in range(13)]


async def truncate_unanswered(c):
    """Returns the table, and who owned its old rows. One whose TRUNCATE is rolled back must be whole, and another is tried."""
    for table in TABLES:
        placed = await tablets(c)
        (_, group), (owner, _) = placed["(catalog)"], placed[table]
        if owner in group | {1}:
            continue
        gateway = max(set(c.members) - group - {1, owner})
        if CONTROL:
            is_as_meant = await ask(c, gateway, f"TRUNCATE {table}") == []
            c.kill(gateway)
        else:
            is_as_meant = await die_in_commit(c, gateway, owner, f"TRUNCATE {table}")
        c.start(gateway)
        await asyncio.sleep(5)
        assert await ask(c, 1, f"INSERT INTO {table} VALUES ('new')") == []
        rows = await ask(c, 1, f"TABLE {table} ORDER BY k")
        assert rows in ([["new"]], [["new"], ["old"]]), rows
        if is_as_meant and rows == [["new"]]:
            return table, owner
        print(f"{table} missed the case: {is_as_meant=}, {rows=}")
        assert not (problems := c.wait_healthy(60)), problems
    raise AssertionError("no unanswered TRUNCATE took effect")


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 12) as c:
        for name in TABLES:
            assert await ask(c, 1, f"CREATE TABLE {name} (k text PRIMARY KEY); INSERT INTO {name} VALUES ('old')") == []
        table, old_owner = await truncate_unanswered(c)
        await asyncio.sleep(10)
        assert not (problems := c.wait_healthy(60)), problems

        now, voters = await tablets(c), {node["id"] for node in c.status(1)["nodes"] if node["voter"]}
        keeper, group = now["(catalog)"]
        # Six stores have each small record whole, so five lost disks may lose nothing.
        choices = [{keeper, *others} for others in itertools.combinations(sorted(group - {keeper}), 5)]

        def spares(lost):
            return (now[table][0] not in lost, old_owner not in lost)

        lost = max(choices, key=spares)
        c.kill(*lost)
        # Control must go on, so its voters come back, without their logs and spare copies.
        for voter in lost & voters:
            for part in "journal", "copies":
                shutil.rmtree(f"{c.dir(voter)}/{part}")
            c.start(voter)
        await asyncio.sleep(5)
        via = min(set(c.members) - lost)
        print(said := accept_loss(c, via))
        got = await ask(c, via, f"TABLE {table}", 10)
        is_given_up = "the catalog" in said.partition("Given up")[2]
        assert is_given_up and now[table][0] not in lost, "the catalog was meant to be lost, and not the table"
        return verdict(f"{table} has its new row", got, got == [["new"]])


sys.exit(asyncio.run(main()))
