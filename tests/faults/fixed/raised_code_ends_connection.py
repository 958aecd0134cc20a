"""Raising the code 25P04 ends the client's connection. Its neighbour 25P03 is refused, and PostgreSQL ends nothing."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))
with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    try:
        db.execute(f"DO $$ BEGIN RAISE SQLSTATE '{'25P03' if CONTROL else '25P04'}'; END $$")
    except psycopg.Error as error:
        print("the block:", error.sqlstate)
    try:
        got = db.execute("SELECT 1").fetchone()[0]
    except psycopg.Error as error:
        got = str(error)
sys.exit(verdict("1, on the same connection", got, got == 1))
