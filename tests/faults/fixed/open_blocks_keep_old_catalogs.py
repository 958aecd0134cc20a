"""One session replaces a temporary table's comment of 16 MiB, 45 times. After each, a new session on node 3 opens a
snapshot or prepares a statement. That node has 256 MiB, so it must refuse or
free the old definitions. CONTROL=1 only reads."""

import os
import sys

import psycopg
from lib import cluster, memory, verdict

CONTROL = os.environ.get("CONTROL") == "1"


def login(c, node, user="leasegrid"):
    secret = {} if user == "leasegrid" else {"user": user, "password": "secret"}
    return psycopg.connect(c.url(node), autocommit=True, prepare_threshold=None, **secret)


def answer(db, sql):
    """The rows, or the error's code."""
    try:
        cursor = db.execute(sql)
        return cursor.fetchall() if cursor.description else "ok"
    except psycopg.Error as error:
        return error.sqlstate or "connection lost"


def main(c):
    login(c, 1).execute("CREATE USER ann PASSWORD 'secret'; CREATE TABLE t (a int); GRANT SELECT ON t TO ann")
    writer, reader, sizes, refused = login(c, 2, "ann"), login(c, 3, "ann"), [], 0
    writer.execute("CREATE TEMP TABLE own (a int)")
    holders = [login(c, 3, "ann") for _ in range(45)]
    for i in range(45):
        assert (said := answer(writer, f"COMMENT ON TABLE own IS '{i} {'x' * (16 << 20)}'")) == "ok", said
        # A missing name makes the node read the catalog.
        answer(reader, "TABLE missing")
        keeps = "PREPARE p AS TABLE t" if i % 2 else "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t"
        refused += answer(holders[i], "TABLE t" if CONTROL else keeps) not in ("ok", [])
        sizes.append(memory(c)[3])
    size = min(sizes[-3:])
    return verdict("the second node ends under 600 MiB", f"{size} MiB, with {refused} statements refused", size < 600)


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(main(c))
