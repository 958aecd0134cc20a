"""If a CSV file begins with a blank line, `leasegrid import` takes its columns from the header and then also saves the
header as a row, with exit code 0. In the control the file has no blank line."""

import asyncio
import os
import sys

from cluster import cli
from lib import ask, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
TEXT = ("" if CONTROL else "\n") + "code,name\nHAM,Hamburg\n"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        assert await ask(c, 1, "CREATE TABLE hubs (code text PRIMARY KEY, name text)") == []
        with open(path := f"{c.root}/hubs.csv", "w") as file:
            file.write(TEXT)
        code, _ = cli("import", "--url", c.url(1), "hubs", path)
        rows = await ask(c, 2, "TABLE hubs ORDER BY code")
        return verdict("only Hamburg, or a refusal", (code, rows), rows == ([] if code else [["HAM", "Hamburg"]]))


sys.exit(asyncio.run(main()))
