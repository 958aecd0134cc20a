"""Views take a column's name from the function that they call, and that function is renamed. As in PostgreSQL, they must
go on answering, and a dump must keep their columns' names. With CONTROL=1 the function keeps its name."""

import os
import subprocess
import sys

from lib import verdict
from shared import shared_cluster

RENAME = "" if os.environ.get("CONTROL") else "ALTER FUNCTION total RENAME TO gross;"
SETUP = """CREATE TABLE orders (id int PRIMARY KEY, net int, total int); INSERT INTO orders VALUES (1, 20, 1), (2, 10, 2);
    CREATE FUNCTION total(net int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT net * 2';
    CREATE VIEW totals AS SELECT id, total(net) FROM orders;
    CREATE VIEW cheapest AS SELECT id, total(net) FROM orders ORDER BY total LIMIT 1;
    CREATE VIEW summed AS SELECT sum(total) FROM (SELECT total(net) FROM orders) own;"""
PROBE = "SELECT id FROM cheapest; TABLE summed; SELECT max(total) FROM totals;"


def psql(script, suffix=""):
    done = subprocess.run(
        ["psql", "-XAtq", c.url(1) + suffix], input=script, text=True, capture_output=True, timeout=60
    )
    return (done.stdout + done.stderr).strip().splitlines()


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    assert not (said := psql(SETUP + "CREATE DATABASE leasegrid2;")), said
    before = psql(PROBE)
    print("rename:", psql(RENAME) or "done")
    psql(subprocess.run(["pg_dump", c.url(1)], check=True, text=True, capture_output=True).stdout, "2")
    got = {"live": psql(PROBE), "from the dump": psql(PROBE, "2")}
    sys.exit(verdict(before, got, all(own == before for own in got.values())))
