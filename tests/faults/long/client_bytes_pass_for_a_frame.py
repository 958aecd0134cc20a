"""A bytea value can pass for a journal frame of a later format, and the nodes that logged it then refuse to start.

Journal files are reused, so pieces of old frames, with clients' bytes in them, lie between the current ones. A
starting node looks for a frame at every block. It checks the format version before the salt that is meant to keep
clients' bytes out, and a version that it does not know stops the start. So a role that may only INSERT into one
table can make the cluster unable to come back from its next restart."""

import asyncio
import os
import struct
import sys
import zlib

import psycopg
from lib import ask, cluster, connect, verdict

CONTROL = bool(os.environ.get("CONTROL"))


def value():
    """An empty frame, as docs/formats/journal.md lays it out, over and over. The odd length tries every alignment."""
    rest = struct.pack("<IIQQQ", 0, 1 if CONTROL else 99, 0, 0, 0)
    return b"LGJF" + struct.pack("<I", zlib.crc32(rest)) + rest + b"."


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8") as c:
        x = await connect(c, 1)
        await x.q("CREATE TABLE orders (k int PRIMARY KEY); INSERT INTO orders SELECT generate_series(1, 100)")
        await x.q("CREATE TABLE uploads (k int PRIMARY KEY, body bytea)")
        await x.q("CREATE ROLE visitor LOGIN PASSWORD 'visitor'; GRANT INSERT ON uploads TO visitor")
        x.close()
        for round in range(3):
            host, port = c.addr(1)
            with psycopg.connect(
                host=host, port=port, user="visitor", password="visitor", dbname="leasegrid", autocommit=True
            ) as visitor:
                for k in range(100):
                    visitor.execute(
                        "INSERT INTO uploads VALUES (%s, %b)", (100 * round + k, value() * (5000 + k * 7919 % 20000))
                    )
            c.kill(*c.members)
            for i in c.members:
                c.start(i)
            await asyncio.sleep(3)
            c.reap()
            if c.exits:
                break
            assert not c.wait_healthy(60)
        for node, code, log in c.exits:
            print(f"node {node} exited with {code}: {log.strip().splitlines()[-1][:100]}")
        up = c.running()
        rows = await ask(c, up[0], "SELECT count(*) FROM orders", 10) if up else "nothing"
        return verdict(
            "8 nodes start, and orders has [['100']]",
            f"{len(up)} nodes start, and orders has {rows}",
            len(up) == 8 and rows == [["100"]],
        )


sys.exit(asyncio.run(main()))
