"""A spare copy of the catalog takes each change at its end. Damage in the middle would hide all that follows, so the
copy must be written anew."""

import asyncio
import sys
import time
from pathlib import Path

from lib import ask, cluster, verdict


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 6) as c:
        assert await ask(c, 1, "CREATE TABLE first_table (k int)") == []
        copy, deadline = Path(c.dir(2), "copies/catalog"), time.monotonic() + 60
        while not (copy.exists() and b"first_table" in copy.read_bytes()) and time.monotonic() < deadline:
            await asyncio.sleep(0.1)
        with copy.open("r+b") as file:
            file.seek(copy.read_bytes().index(b"first_table"))
            file.write(b"rotten")
        assert await ask(c, 1, "CREATE TABLE second_table (k int)") == []
        while True:
            found = [word in copy.read_bytes() for word in (b"first_table", b"second_table", b"rotten")]
            if found == [True, True, False] or time.monotonic() > deadline:
                return verdict("both tables, and no damage", found, found == [True, True, False])
            await asyncio.sleep(0.2)


sys.exit(asyncio.run(main()))
