"""A COPY FROM STDIN that waits for a row must be sent no ParameterStatus, as in PostgreSQL.
Go's lib/pq takes only CommandComplete, notices, errors and ReadyForQuery there, and drops the connection with
"unknown response during CopyIn: 'S'". This client is as strict. In the control the COPY waits for 0.5 s."""

import asyncio
import os
import sys

from lib import ask, connect, verdict
from pg import _frame
from shared import shared_cluster

WAIT = 0.5 if os.environ.get("CONTROL") == "1" else 5


async def main():
    with shared_cluster("--memory-mib 512 --row-cache-mib 16 --threads 1", 6) as c:
        await ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY, v text); INSERT INTO t VALUES (0, '')")
        rival, loader = await connect(c, 1), await connect(c, 2)
        await rival.q("BEGIN; INSERT INTO t VALUES (5, '')")
        loader.send("COPY t FROM STDIN")
        assert (await loader._next())[0] == b"G"
        for first in range(1, 110_000, 1000):
            loader.w.write(_frame(b"d", "".join(f"{k}\t{'x' * 20}\n" for k in range(first, first + 1000)).encode()))
        loader.w.write(_frame(b"c", b""))
        await asyncio.sleep(WAIT)
        await rival.q("ROLLBACK")
        kinds = b""
        while not kinds.endswith(b"Z"):
            kinds += (await loader._next())[0]
        return verdict("only C, N and Z after CopyInResponse", kinds.decode(), kinds.replace(b"N", b"") == b"CZ")


sys.exit(asyncio.run(main()))
