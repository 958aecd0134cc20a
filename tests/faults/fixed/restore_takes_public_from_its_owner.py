"""The first database and `public` are handed to a new owner, and the old one is dropped. A restore in that cluster
silently hands both back to the old one, though they and existing roles are to keep their rights. CONTROL=1 keeps
the old role.
"""

import asyncio
import os
import sys

from cluster import cli
from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"
FLAGS = "--memory-mib 400 --row-cache-mib 16"


async def main() -> int:
    with cluster(FLAGS, 6) as c:
        url, backup = f"--url={c.url(1)}", f"{c.root}/backup"
        give = "CREATE ROLE {0}; ALTER SCHEMA public OWNER TO {0}; ALTER DATABASE leasegrid OWNER TO {0}"
        assert await ask(c, 1, give.format("ann") + "; CREATE TABLE t (id int)") == []
        assert cli("backup", url, backup)[0] == 0
        assert await ask(c, 1, give.format("bob") + "; DROP TABLE t" + ("" if CONTROL else "; DROP ROLE ann")) == []
        assert (said := cli("restore", url, backup))[0] == 0, said
        print(said[1])
        rights = "has_schema_privilege('bob', 'public', 'CREATE'), has_database_privilege('bob', 'leasegrid', 'CREATE')"
        got = await ask(c, 1, f"SELECT {rights}")
        return verdict("bob may still create in both", got, got == [["t", "t"]])


sys.exit(asyncio.run(main()))
