"""A node whose node.toml is as earlier releases wrote it must start though it cannot write that file again, as on a full disk.
Its next start with room adds the checksum."""

import asyncio
import re
import sys
from pathlib import Path

from lib import ask, cluster, verdict


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 6) as c:
        assert await ask(c, 1, "CREATE TABLE t AS SELECT 1 AS k") == []
        identity, draft = Path(c.dir(6), "node.toml"), Path(c.dir(6), "node.toml.new")
        c.kill(6)
        identity.write_text(re.sub("checksum.*", "", identity.read_text()))
        draft.mkdir()
        got = []
        for _ in range(2):
            c.start(6)
            got += [await ask(c, 6, "TABLE t", 60), "checksum" in identity.read_text()]
            c.kill(6)
            if draft.exists():
                draft.rmdir()
        expected = [[["1"]], False, [["1"]], True]
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
