"""Unique keys must hold at each change, also if a load deletes rows that a partial index lacks and another
fills their keys.
"""

import os
import sys

import psycopg
from lib import cluster, verdict
from slots import changes

CONTROL = bool(os.environ.get("CONTROL"))


with cluster("", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute("CREATE TABLE t (id int PRIMARY KEY, desk int)")
    db.execute(f"CREATE UNIQUE INDEX ON t (desk) {'' if CONTROL else 'WHERE desk IS NOT NULL'}")
    db.execute("INSERT INTO t SELECT g, NULL FROM generate_series(1, 320000) AS g; INSERT INTO t VALUES (900000, 5)")
    db.execute("CREATE PUBLICATION p FOR TABLE t")
    db.execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    with db.transaction():
        db.execute("UPDATE t SET desk = 6 WHERE id = 900000")
        db.execute("DELETE FROM t WHERE id < 900000")
        db.execute("INSERT INTO t SELECT g, CASE g WHEN 1 THEN 5 END FROM generate_series(1, 60000) AS g")
    desks, clashes = {"900000": "5"}, []
    for operation, _, row in changes(c.url(1), db):
        desks.pop(row["id"], None)
        if operation != "D" and row["desk"]:
            clashes += [
                f"row {row['id']} gets desk {own} while row {id} has it"
                for id, own in desks.items()
                if own == row["desk"]
            ]
            desks[row["id"]] = row["desk"]
sys.exit(verdict("no clash", clashes, not clashes))
