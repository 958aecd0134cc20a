"""One flipped bit in node.toml keeps a node down for good, though a damaged node.toml is to be written again at
start.

The file has no checksum. Damage that leaves it valid TOML, such as a changed digit of the secrets' fingerprint, is
taken for a directory of another cluster."""

import asyncio
import os
import sys

from lib import cluster, verdict


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8") as c:
        c.kill(8)
        path = f"{c.dir(8)}/node.toml"
        text = bytearray(open(path, "rb").read())
        if not os.environ.get("CONTROL"):
            text[text.index(b'cluster = "') + 14] ^= 1
        open(path, "wb").write(text)
        c.start(8)
        await asyncio.sleep(3)
        c.reap()
        got = [f"exit {code}: " + log.strip().splitlines()[-1].replace(c.root, "") for _, code, log in c.exits]
        return verdict("node 8 starts", got or "it starts", not got)


sys.exit(asyncio.run(main()))
