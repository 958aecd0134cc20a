"""A role that may UPDATE a table but not SELECT from it is shown stored values in the details of constraint errors.
PostgreSQL leaves those details out for such a role."""

import asyncio
import os
import re
import sys

import psycopg
from lib import ask, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 32", 6) as c:
        await ask(
            c,
            1,
            """CREATE TABLE keys (token text PRIMARY KEY, org int, email text, uses int CHECK (uses >= 0), UNIQUE (org, email));
            INSERT INTO keys VALUES ('SECRET-token-1', 1, 'SECRET@example.com', 0), ('SECRET-token-2', 2, 'SECRET@example.com', 0);
            CREATE USER blind PASSWORD 'pw'; GRANT UPDATE ON keys TO blind""",
        )
        blind = psycopg.connect(
            host="127.0.0.1", port=c.addr(2)[1], user="blind", password="pw", dbname="leasegrid", autocommit=True
        )
        shown = []
        for sql in ["SELECT * FROM keys", "UPDATE keys SET uses = 1 RETURNING token"] + [
            "UPDATE keys SET org = 9",
            "UPDATE keys SET uses = -1",
        ] * (not CONTROL):
            try:
                answer = str(blind.execute(sql).fetchall())
            except psycopg.Error as error:
                answer = f"{error.sqlstate} {error.diag.message_primary} | {error.diag.message_detail}"
            print(sql, "=>", answer)
            shown += re.findall(r"SECRET[-\w@.]*", answer)
        return verdict("no stored value is shown", shown, not shown)


sys.exit(asyncio.run(main()))
