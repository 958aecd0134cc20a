"""A connection prepares a DELETE of the rows with a new enum label. That label is then undone, once by an archive's
restore and once by a rollback, and two labels are added in another order. The DELETE must still take only its own rows.

With CONTROL=1 the driver prepares nothing."""

import os
import sys

import psycopg
from cluster import cli
from lib import cluster, verdict

PREPARES = not os.environ.get("CONTROL")
CREATE = "CREATE TYPE state AS ENUM ('open'); CREATE TABLE orders (id int PRIMARY KEY, state state)"
DROP, ADD = "DROP TABLE orders; DROP TYPE state", "ALTER TYPE state ADD VALUE 'cancelled'"
PURGE = "DELETE FROM orders WHERE state = 'cancelled'"


def left_after_purge(admin, app):
    admin.execute(f"ALTER TYPE state ADD VALUE 'paid'; {ADD}")
    admin.execute("INSERT INTO orders VALUES (1, 'paid'), (2, 'cancelled')")
    app.execute(PURGE, prepare=PREPARES)
    return [state for (state,) in admin.execute("SELECT state::text FROM orders")]


with cluster("--memory-mib 256 --row-cache-mib 16 --threads 1", 6) as c:
    admin, app, other = (psycopg.connect(c.url(node), autocommit=True) for node in (1, 2, 3))
    place, got = [f"{c.root}/archive", "--url", c.url(1)], {}
    admin.execute(CREATE)
    assert (said := cli("archive", "backup", *place))[0] == 0, said
    admin.execute(ADD)
    app.execute(PURGE, prepare=PREPARES)
    admin.execute(DROP)
    assert (said := cli("archive", "restore", *place, "--highest-token", 0))[0] == 0, said
    got["restore"] = left_after_purge(admin, app)

    # psycopg forgets its own prepared statements at a rollback, as other drivers do not.
    admin.execute(f"{DROP}; {CREATE}")
    other.execute(f"BEGIN; {ADD}; PREPARE purge AS {PURGE}" if PREPARES else f"BEGIN; {ADD}")
    other.pgconn.exec_(b"ROLLBACK")
    PURGE, PREPARES = "EXECUTE purge" if PREPARES else PURGE, False
    got["rollback"] = left_after_purge(admin, other)
expected = {"restore": ["paid"], "rollback": ["paid"]}
sys.exit(verdict(expected, got, got == expected))
