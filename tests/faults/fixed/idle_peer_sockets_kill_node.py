"""The SQL and HTTP ports bound how many silent connections they hold. The port for other nodes does not.
Connections that send nothing, from anyone without a secret, use up the node's file descriptors, and it exits as
soon as it next opens one of its journals."""

import asyncio
import os
import resource
import socket
import sys
import tempfile
import time

import cluster as starter
from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"
FILES = 2048  # docs/sql.md allows for a low limit; a higher one only takes more connections


async def main():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with tempfile.TemporaryDirectory() as scratch:
        with open(f"{scratch}/limited", "w") as script:
            script.write(f'#!/bin/sh\nulimit -n {FILES}\nexec "{starter.BIN}" "$@"\n')
        os.chmod(script.name, 0o700)
        starter.BIN = script.name
        with cluster("--memory-mib 256 --row-cache-mib 32", 8) as c:
            await ask(c, 1, "CREATE TABLE t (id serial PRIMARY KEY, v text)")
            port = c.port + 2 + (0 if CONTROL else c.step)  # node 2: the control does the same to its SQL port
            silent = [socket.create_connection(("127.0.0.1", port)) for _ in range(FILES + 200)]
            end, held = time.monotonic() + 9, 0
            while time.monotonic() < end and not c.exits:
                await ask(c, 1, "INSERT INTO t (v) SELECT repeat(md5(g::text), 100) FROM generate_series(1, 300) g", 3)
                await asyncio.sleep(0.1)
                c.reap()
                if not c.exits:
                    held = max(held, len(os.listdir(f"/proc/{c.procs[2].pid}/fd")))
            for sock in silent:
                sock.close()
            exits = [(node, code, log.strip().splitlines()[-1][-130:]) for node, code, log in c.exits]
            return verdict("no exit, and files to spare", (exits, held), not exits and held < FILES - 100)


sys.exit(asyncio.run(main()))
