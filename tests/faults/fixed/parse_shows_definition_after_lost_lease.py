"""A block that has lost a lease must not learn of a later definition from a Parse or a Describe, which run nothing.

Its lease is revoked, and one transaction then writes that row and makes a table. A ROLLBACK must still be parsed and run.
CONTROL=1 revokes nothing, and both messages must then succeed."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
DEFINE = "DROP TABLE IF EXISTS later; CREATE TABLE later (id int PRIMARY KEY)"


def state(result):
    return (result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) or b"done").decode()


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    with psycopg.connect(c.url(1), autocommit=True) as block, psycopg.connect(c.url(1), autocommit=True) as other:
        other.execute("CREATE TABLE locked (id int PRIMARY KEY, n int); INSERT INTO locked VALUES (1, 0)")
        got = []
        for send in lambda: block.pgconn.prepare(b"p", b"TABLE later"), lambda: block.pgconn.describe_prepared(b"old"):
            block.execute("BEGIN; SELECT lease_acquire('locked', 1, ttl => '1 min'); TABLE locked")
            if not CONTROL:
                other.execute("SELECT lease_revoke('locked', 1)")
            other.execute(DEFINE if CONTROL else f"UPDATE locked SET n = n + 1; {DEFINE}")
            got += [state(send()), state(block.pgconn.exec_params(b"ROLLBACK", []))]
            block.execute("SELECT lease_release(); DEALLOCATE ALL")
            assert state(block.pgconn.prepare(b"old", b"TABLE later")) == "done"
    expected = ["done" if CONTROL else "55L01", "done"] * 2
    sys.exit(verdict(expected, got, got == expected))
