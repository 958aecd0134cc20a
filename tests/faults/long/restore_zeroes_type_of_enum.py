"""A backup holds only the name in a column that `CREATE TABLE AS` made from `pg_typeof`. restore gives an enum's name
the number 0, so it shows as before but no longer equals that type. The control has a built-in type."""

import asyncio
import os
import sys

import cluster as harness
from lib import ask, cluster, verdict

TYPE = "pg_typeof(1)" if os.environ.get("CONTROL") == "1" else "pg_typeof('a'::e)"
ASKED = f"SELECT t::oid = {TYPE}::oid FROM r"


async def main():
    with cluster("--row-cache-mib 16", 6) as c:
        for sql in "CREATE TYPE e AS ENUM ('a')", f"CREATE TABLE r AS SELECT {TYPE} t":
            assert (said := await ask(c, 1, sql)) == [], said
        before = await ask(c, 1, ASKED)
        assert not isinstance(before, str), before
        assert harness.cli("backup", f"{c.root}/backup", "--url", c.url(1))[0] == 0
        await ask(c, 1, "DROP TABLE r; DROP TYPE e")
        assert (said := harness.cli("restore", f"{c.root}/backup", "--url", c.url(1)))[0] == 0, said
        after = await ask(c, 1, ASKED)
        return verdict(before, after, before == after)


sys.exit(asyncio.run(main()))
