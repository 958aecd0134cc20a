"""With --null NA, a bare NA is NULL and a quoted "NA" is a value, as R writes them and COPY reads them."""

import os
import sys
from pathlib import Path

import psycopg
from cluster import cli
from lib import cluster, verdict

CONTROL = bool(os.environ.get("CONTROL"))
DATA = '"id","region"\n1,"NA"\n2,NA\n3,"EU"\n'

with cluster("", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute("CREATE TYPE region AS ENUM ('EU', 'NA')")
    for table in "copied", "imported":
        db.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, region {'text' if CONTROL else 'region'})")
    with db.cursor().copy("COPY copied FROM STDIN (FORMAT csv, HEADER, NULL 'NA')") as copy:
        copy.write(DATA)
    (path := Path(c.root, "hubs.csv")).write_text(DATA)
    status, said = cli("import", "--url", c.url(1), "--null", "NA", "imported", path)
    print(status, said)
    expected, got = (db.execute(f"SELECT * FROM {table} ORDER BY id").fetchall() for table in ["copied", "imported"])
sys.exit(verdict(expected, got, got == expected))
