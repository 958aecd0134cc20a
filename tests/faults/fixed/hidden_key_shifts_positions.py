"""In a table that has or had no primary key, the hidden row id takes up a column number. Every column that is added
later has an ordinal_position and attnum one too high, though nothing was ever dropped."""

import asyncio
import os
import sys

from lib import connect, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with shared_cluster("--memory-mib 512 --row-cache-mib 32", 6) as c:
        conn = await connect(c, 1)
        await conn.q("CREATE TABLE t (a int%s, b int); ALTER TABLE t ADD c int" % (" PRIMARY KEY" if CONTROL else ""))
        if not CONTROL:
            await conn.q("ALTER TABLE t ADD PRIMARY KEY (c)")
        await conn.q("ALTER TABLE t ADD gone int; ALTER TABLE t DROP gone; ALTER TABLE t ADD e serial UNIQUE")
        got = await conn.q("SELECT ordinal_position FROM information_schema.columns WHERE table_name = 't' ORDER BY 1")
        got += await conn.q("SELECT conkey FROM pg_constraint WHERE conname = 't_e_key'")
        got += await conn.q("SELECT indkey FROM pg_index WHERE indexrelid = 't_e_key'::regclass")
        got += await conn.q(
            "SELECT refobjsubid FROM pg_depend WHERE objid = 't_e_seq'::regclass AND refobjid = 't'::regclass"
        )
        expected = [["1"], ["2"], ["3"], ["5"], ["{5}"], ["5"], ["5"]]
        return verdict(f"{expected}, as in PostgreSQL 18", got, got == expected)


sys.exit(asyncio.run(main()))
