"""In the database "postgres", tools make databases and roles, and change nothing of the database "leasegrid"."""

import sys

import psycopg
from lib import verdict
from shared import shared_cluster

ALLOWED = ["CREATE ROLE app", "CREATE DATABASE shop", "GRANT ALL ON DATABASE shop TO app", "DROP DATABASE shop"]
REFUSED = [
    "TRUNCATE orders",
    "DELETE FROM orders",
    "UPDATE orders SET n = 2 WHERE id = 1",
    "INSERT INTO orders VALUES (2, 2)",
    "DROP SCHEMA public CASCADE",
    "GRANT ALL ON ALL TABLES IN SCHEMA public TO PUBLIC",
    "SELECT setval('orders_id_seq', 1)",
]

with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    main, alias = (psycopg.connect(c.url(1), dbname=name, autocommit=True) for name in ("leasegrid", "postgres"))
    main.execute("CREATE TABLE orders (id serial PRIMARY KEY, n int); INSERT INTO orders VALUES (1, 1)")
    refused = []
    for sql in ALLOWED + REFUSED:
        try:
            alias.execute(sql)
        except psycopg.errors.ReadOnlySqlTransaction:
            refused.append(sql)
    got = refused, main.execute("TABLE orders").fetchall()
    sys.exit(verdict(expected := (REFUSED, [(1, 1)]), got, got == expected))
