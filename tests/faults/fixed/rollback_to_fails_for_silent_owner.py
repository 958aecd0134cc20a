"""After a statement times out on a paused owner, ROLLBACK TO fails too, and destroys the savepoint. In the control it
times out on a held row."""

import asyncio
import os
import signal
import sys

from lib import cluster, connect, verdict
from pg import PgError

CONTROL = bool(os.environ.get("CONTROL"))


async def outcome(conn, sql):
    try:
        await conn.q(sql)
        return "ok"
    except PgError as e:
        return str(e)


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        admin = await connect(c, 1)
        for i in range(8):
            await admin.q(f"CREATE TABLE t{i} (id int PRIMARY KEY, n int); INSERT INTO t{i} VALUES (1, 0)")
        owners = {name: int(node) for name, node in await admin.q("SELECT table_name, owner FROM leasegrid.tablets")}
        tables = [f"t{i}" for i in range(8)]
        optional = next(t for t in tables if owners[t] != owners["(catalog)"])
        needed = next(t for t in tables if owners[t] != owners[optional])
        app = await connect(c, owners[needed])
        await app.q(
            f"BEGIN; UPDATE {needed} SET n = 1 WHERE id = 1; SET LOCAL statement_timeout = '200 ms'; SAVEPOINT attempt"
        )
        if CONTROL:
            await admin.q(f"BEGIN; SELECT FROM {optional} FOR UPDATE")
        else:
            c.signal(owners[optional], signal.SIGSTOP)
        try:
            tried = await outcome(app, f"UPDATE {optional} SET n = 1 WHERE id = 1")
            assert tried.startswith("57014"), tried
            got = {"ROLLBACK TO": await outcome(app, "ROLLBACK TO attempt")}
        finally:
            c.signal(owners[optional], signal.SIGCONT)
        got["again"] = await outcome(app, "ROLLBACK TO attempt")
        await app.q("COMMIT")
        got["COMMIT"] = app.tag
        return verdict("the transaction goes on and commits", got, list(got.values()) == ["ok", "ok", "COMMIT"])


sys.exit(asyncio.run(main()))
