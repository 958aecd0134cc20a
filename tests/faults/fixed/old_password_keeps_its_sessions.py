"""The steps for a stolen machine replace the administrator's password, but a session that logged in with the old one
goes on. The control also ends it with pg_terminate_backend."""

import asyncio
import os
import signal
import sys
from pathlib import Path

from cluster import cli
from lib import ask, cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"


async def main(c):
    old = await connect(c, 1)
    pid = await old.one("SELECT pg_backend_pid()")
    c.password += "2"
    Path(c.secrets, "password").write_text(c.password)
    for node in c.procs.values():
        node.send_signal(signal.SIGHUP)
    assert all(cli("check-secrets", "--dir", c.dir(i))[0] == 0 for i in c.members)
    if CONTROL:
        assert await ask(c, 1, f"SELECT pg_terminate_backend({pid})") == [["t"]]
    await asyncio.sleep(4)
    [got] = await asyncio.gather(old.q("CREATE ROLE later LOGIN"), return_exceptions=True)
    return verdict("the session has ended", got or "it made a role", isinstance(got, PgError))


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
