"""A `COPY` whose `BEFORE STATEMENT` trigger empties the same table is acknowledged, and its rows are gone.

PostgreSQL refuses that `TRUNCATE` with 55006, as Leasegrid does under an `INSERT`. Keeping the rows would do too.
"""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))
EMPTY = "DELETE FROM staging" if CONTROL else "TRUNCATE staging"

with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute(f"""CREATE TABLE staging (id int PRIMARY KEY, price int);
        INSERT INTO staging VALUES (0, 0);
        CREATE FUNCTION start_afresh() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {EMPTY}; RETURN NULL; END $$;
        CREATE TRIGGER start_afresh BEFORE INSERT ON staging FOR EACH STATEMENT EXECUTE FUNCTION start_afresh()""")
    cursor = db.cursor()
    try:
        with cursor.copy("COPY staging FROM STDIN") as copy:
            copy.write("1\t10\n2\t20\n")
        answer, expected = cursor.statusmessage, [(1, 10), (2, 20)]
    except psycopg.Error as error:
        answer, expected = error.sqlstate, [(0, 0)]
    got = db.execute("SELECT * FROM staging ORDER BY id").fetchall()
sys.exit(verdict(f"after {answer}: {expected}", got, got == expected))
