"""A role that has lost UPDATE on a table cannot renew its attached lease there, but can release it, and renew others."""

import sys

import psycopg
from lib import verdict
from shared import shared_cluster

with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    admin = psycopg.connect(c.url(1), autocommit=True)
    admin.execute("CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (id int PRIMARY KEY)")
    admin.execute("CREATE USER worker PASSWORD 'secret'; GRANT ALL ON a, b TO worker")
    worker = psycopg.connect(c.url(2), user="worker", password="secret", autocommit=True)

    def call(function):
        try:
            return worker.execute(f"SELECT {function}").fetchone()[0]
        except psycopg.Error as error:
            return error.sqlstate

    a, b = (call(f"lease_acquire('{table}', 1, ttl => '60s')") for table in "ab")
    admin.execute("REVOKE ALL ON a FROM worker")
    calls = ["lease_renew()", f"lease_renew({a})", f"lease_renew({b})", f"lease_release({a})", "lease_renew()"]
    got = [call(each) for each in calls]
    call("lease_release()")
    sys.exit(verdict(expected := ["42501", "42501", True, True, 1], got, got == expected))
