"""Three disks are lost, among them that of the catalog's owner. After `accept-loss`, a table that has lost nothing must be
readable again, with its view and saved privileges, and must outlast the next change to the catalog. Its sequence must repeat
no value, and no commit may be called aborted. The control spares the catalog's owner."""

import asyncio
import os
import re
import shutil
import sys

from lib import ask, cluster, connect, verdict
from loss import accept_loss


async def owner(c, table):
    return int((await ask(c, 1, f"SELECT owner FROM leasegrid.tablets WHERE table_name = '{table}'"))[0][0])


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8", 6) as c:
        assert await ask(c, 1, "CREATE TABLE t (id serial PRIMARY KEY, n int)") == []
        for change in "CREATE VIEW v AS TABLE t", "CREATE ROLE reader", "GRANT SELECT ON v TO reader":
            assert await ask(c, 1, change) == []
        conn = await connect(c, 1)
        await conn.q("BEGIN; INSERT INTO t (n) SELECT generate_series(1, 20)")
        commit = await conn.one("SELECT pg_current_xact_id()")
        await conn.q("COMMIT")
        # `accept-loss` rolls back a commit whose end has not reached t's owner. This update waits until it has.
        await conn.q("UPDATE t SET n = n + 1 WHERE id = 1")
        catalog, survivor = await owner(c, "(catalog)"), await owner(c, "t")
        voters = {node["id"] for node in c.status(1)["nodes"] if node["voter"]}
        others = sorted(set(c.members) - {catalog, survivor}, key=lambda node: node in voters)
        wiped = others[:3] if os.environ.get("CONTROL") else [catalog, *others[:2]]
        assert catalog != survivor and len(voters & set(wiped)) == 2
        c.kill(*wiped)
        for i in wiped:
            shutil.rmtree(c.dir(i))
            c.start(i)
        c.wait_healthy(10)
        print(said := accept_loss(c, survivor))
        for file in re.findall(r"\S+\.sql", said):
            assert await ask(c, survivor, open(file).read()) == []
        assert (count := await ask(c, survivor, "SELECT count(*) FROM t", 10)) == [["20"]], count
        answers = {
            "SELECT count(*) FROM t": [["20"]],
            "SELECT has_table_privilege('reader', 'v', 'SELECT')": [["t"]],
            f"SELECT pg_xact_status('{commit}') IS DISTINCT FROM 'aborted'": [["t"]],
            "CREATE TABLE later AS TABLE v": [],
            "SELECT count(*) FROM later JOIN t USING (id)": [["20"]],
        }
        got = [await ask(c, wiped[0], sql) for sql in answers]
        drawn = await ask(c, survivor, "SELECT nextval('t_id_seq') > 20")
        got.append(drawn == [["t"]] or "2200H" in drawn or drawn)
        got.append(await ask(c, survivor, "SELECT setval('t_id_seq', 20); INSERT INTO t (n) VALUES (0) RETURNING id"))
        got.append(c.wait_healthy(60))
        expected = [*answers.values(), True, [["20"], ["21"]], None]
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
