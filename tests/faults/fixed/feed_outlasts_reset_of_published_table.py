"""RESET (keep_changes) must end a table's feeds, also if the table is published."""

import json
import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute("CREATE TABLE t (word text PRIMARY KEY) WITH (keep_changes = '1 hour')")
    db.execute("CREATE USER reader PASSWORD 'reader'; GRANT SELECT ON t TO reader")
    if not os.environ.get("CONTROL"):
        db.execute("CREATE PUBLICATION p FOR TABLE t")
    with psycopg.connect(c.url(2), user="reader", password="reader", autocommit=True) as reader:

        def page(tables, cursor):
            [text] = reader.execute("SELECT leasegrid_feed(%s, cursor => %s)", [tables, cursor]).fetchone()
            return [json.loads(line) for line in text.split("\n")]

        cursor = page("t", None)[-1]["cursor"]
        db.execute("ALTER TABLE t RESET (keep_changes)")
        db.execute("INSERT INTO t VALUES ('deleted since')")
        db.execute("DELETE FROM t")
        try:
            got = [line["after"] for line in page(None, cursor) if line.get("after")]
        except psycopg.Error as error:
            got = error.sqlstate
sys.exit(verdict("72000 or 55000", got, got in ("72000", "55000")))
