"""DISCARD ALL cannot drop a temporary table on which its session has a lease. A pool ignores the error, so the
connection must end."""

import sys

import psycopg
from lib import verdict
from shared import shared_cluster

with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    db, got = psycopg.connect(c.url(1), autocommit=True), []
    db.execute("SET app.tenant = 'first'; CREATE TEMPORARY TABLE t (id int PRIMARY KEY)")
    db.execute("SELECT lease_acquire('t', 1)")
    for sql in "DISCARD ALL", "SHOW app.tenant":
        try:
            got.append(db.execute(sql).statusmessage)
        except psycopg.Error as error:
            got.append(error.diag.severity or "closed")
    sys.exit(verdict(["FATAL", "closed"], got, got == ["FATAL", "closed"]))
