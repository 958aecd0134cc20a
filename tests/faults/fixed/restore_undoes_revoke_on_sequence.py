"""A right on a sequence that was revoked from its owner stays so after a restore. A grant on an identity column's sequence to
the table's owner stays too, if the sequence has another owner. The control restores a table's rights instead."""

import asyncio
import os
import sys

from cluster import cli
from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"
SETUP = (
    "CREATE ROLE app; CREATE TABLE s (k int); ALTER TABLE s OWNER TO app; REVOKE UPDATE ON s FROM app"
    if CONTROL
    else """CREATE ROLE app; CREATE SEQUENCE s; ALTER SEQUENCE s OWNER TO app; REVOKE UPDATE ON s FROM app;
    CREATE ROLE keeper; CREATE TABLE t (k int GENERATED ALWAYS AS IDENTITY); ALTER TABLE t OWNER TO app;
    ALTER SEQUENCE t_k_seq OWNER TO keeper; GRANT SELECT ON t_k_seq TO app"""
)
RIGHTS = "SELECT has_table_privilege('app', 's', 'UPDATE')" + (
    "" if CONTROL else ", has_table_privilege('app', 't_k_seq', 'SELECT')"
)


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 6) as c:
        assert (got := await ask(c, 1, SETUP)) == [], got
        before = await ask(c, 1, RIGHTS)
        assert before[0][0] == "f", before
        assert cli("backup", f"{c.root}/backup", "--url", c.url(1))[0] == 0
        assert await ask(c, 1, "DROP TABLE s" if CONTROL else "DROP SEQUENCE s; DROP TABLE t") == []
        assert cli("restore", f"{c.root}/backup", "--url", c.url(1))[0] == 0
        after = await ask(c, 1, RIGHTS)
        return verdict(before, after, before == after)


sys.exit(asyncio.run(main()))
