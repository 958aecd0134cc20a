"""(1) An owner that has revoked UPDATE from itself can still lock its table. (2) Rights that were revoked from an owner and granted
back pass to the next owner: the old one can no longer delete, and can be dropped. The control leaves out REVOKE and GRANT."""

import asyncio
import os
import sys

import psycopg
from lib import verdict
from psycopg.conninfo import make_conninfo
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


def outcome(db, sql):
    try:
        return db.execute(sql) and "done"
    except psycopg.Error as error:
        return error.sqlstate


async def main():
    with shared_cluster("--memory-mib 256 --threads 1", 6) as c:
        admin = psycopg.connect(c.url(1), autocommit=True)
        admin.execute("CREATE USER ann PASSWORD 'secret'; CREATE USER bob; CREATE TABLE log (id int PRIMARY KEY)")
        admin.execute("ALTER TABLE log OWNER TO ann")
        ann = psycopg.connect(make_conninfo(c.url(1), user="ann", password="secret"), autocommit=True)
        CONTROL or admin.execute("REVOKE UPDATE, DELETE ON log FROM ann")
        got = [outcome(ann, "BEGIN; LOCK log")]
        ann.execute("ROLLBACK")
        CONTROL or admin.execute("GRANT UPDATE, DELETE ON log TO ann")
        admin.execute("ALTER TABLE log OWNER TO bob")
        got += [outcome(ann, "DELETE FROM log"), outcome(admin, "DROP ROLE ann")]
        expected = ["done", "42501", "done"]
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
