"""`import` refuses a Parquet file whose column for a timestamp holds only NULLs, if the writer typed that as a
number, as pandas does for an empty column. 0.4.0 loaded it. CONTROL=1 types it as a string.
"""

import asyncio
import base64
import os
import sys

from cluster import cli
from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"
FLAGS = "--memory-mib 400 --row-cache-mib 16"
# Two rows, written by pyarrow.
DOUBLE = """
UEFSMRUGFSQVJFwVBBUAFQQVABUEFQASHAAAAAQBAQAAAAAAAAACAAAAAAAAABUGFQQVBFwVBBUEFQQVABUEFQASHAAAAAQAFQQZPDUAGAZzY2hlbWEV
BAAVBCUCGAJpZAAVCiUCGAdzaGlwcGVkABYEGRwZLCYAHBUEGSUGABkYAmlkFQAWBBZUFlQmCEkcFQAVABUCADwpBhkmAAQAAAAmABwVChklBgAZGAdz
aGlwcGVkFQAWBBY0FjQmXEkcFQAVABUCADwpBhkmBAAAAAAWiAEWBCYIFogBACggcGFycXVldC1jcHAtYXJyb3cgdmVyc2lvbiAyNy4wLjAZLBwAABwA
AAC/AAAAUEFSMQ==
"""
STRING = """
UEFSMRUGFSQVJFwVBBUAFQQVABUEFQASHAAAAAQBAQAAAAAAAAACAAAAAAAAABUGFQQVBFwVBBUEFQQVABUEFQASHAAAAAQAFQQZPDUAGAZzY2hlbWEV
BAAVBCUCGAJpZAAVDCUCGAdzaGlwcGVkJQBMHAAAABYEGRwZLCYAHBUEGSUGABkYAmlkFQAWBBZUFlQmCEkcFQAVABUCADwpBhkmAAQAAAAmABwVDBkl
BgAZGAdzaGlwcGVkFQAWBBY0FjQmXEkcFQAVABUCADwWABkGGSYEAAAAABaIARYEJggWiAEAKCBwYXJxdWV0LWNwcC1hcnJvdyB2ZXJzaW9uIDI3LjAu
MBksHAAAHAAAAMcAAABQQVIx
"""


async def main() -> int:
    with cluster(FLAGS, 6) as c:
        assert await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY, shipped timestamp)") == []
        with open(path := f"{c.root}/rows.parquet", "wb") as file:
            file.write(base64.b64decode(STRING if CONTROL else DOUBLE))
        print(cli("import", "--url", c.url(1), "t", path)[1])
        expected, got = [["1", None], ["2", None]], await ask(c, 1, "SELECT * FROM t ORDER BY id")
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
