"""Under `COPY`, a volatile function in a column's default does not see the earlier rows, so all get one number."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))
with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute("""CREATE TABLE invoices (number int, customer int);
        CREATE FUNCTION next_number() RETURNS int LANGUAGE sql AS 'SELECT coalesce(max(number), 0) + 1 FROM invoices';
        ALTER TABLE invoices ALTER number SET DEFAULT next_number()""")
    if CONTROL:
        db.execute("INSERT INTO invoices (customer) VALUES (7), (8), (9)")
    else:
        with db.cursor().copy("COPY invoices (customer) FROM STDIN") as copy:
            copy.write("7\n8\n9\n")
    got = db.execute("SELECT number, customer FROM invoices ORDER BY customer").fetchall()
expected = [(1, 7), (2, 8), (3, 9)]
sys.exit(verdict(expected, got, got == expected))
