"""A one-off statement with parameters, never prepared or cached by the client, fails with `0A000 cached plan must
not change result type` if it queues behind `ALTER TABLE .. ADD COLUMN` and returns `*`. So an ordinary migration
fails the writes of psycopg, node-postgres and the like with "feature not supported", which no retry loop repeats.
PostgreSQL waits and then runs them, and so does Leasegrid for the same text in the simple protocol."""

import os
import sys
import threading

import psycopg
from lib import verdict
from shared import shared_cluster

STATEMENTS = [
    "UPDATE orders SET total = total + 1 WHERE id = %s RETURNING *",
    "INSERT INTO orders (id) VALUES (100 + %s) RETURNING *",
    "SELECT * FROM orders WHERE id = %s FOR UPDATE",
]

with shared_cluster("--memory-mib 256 --row-cache-mib 16") as c:
    admin = psycopg.connect(c.url(2), autocommit=True)
    # CONTROL: the parameters are merged by the client, so the statement goes as a simple query.
    db = psycopg.connect(
        c.url(1),
        autocommit=True,
        prepare_threshold=None,
        cursor_factory=psycopg.ClientCursor if os.environ.get("CONTROL") else psycopg.Cursor,
    )
    admin.execute("CREATE TABLE orders (id int PRIMARY KEY, total int); INSERT INTO orders VALUES (1, 100)")
    got = []
    for n, sql in enumerate(STATEMENTS):
        admin.execute(f"BEGIN; ALTER TABLE orders ADD COLUMN note{n} text")
        commit = threading.Timer(0.5, admin.execute, ["COMMIT"])
        commit.start()
        try:
            got.append(f"{len(db.execute(sql, [1]).fetchall())} row")
        except psycopg.Error as e:
            got.append(f"{e.sqlstate} {e}")
        commit.join()
    sys.exit(
        verdict("1 row, three times (or at worst 40001)", got, all(g == "1 row" or g.startswith("40001") for g in got))
    )
