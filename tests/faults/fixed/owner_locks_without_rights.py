"""As in PostgreSQL 18, an owner may lock its table until it has revoked all its own rights, and again once it has one to change rows.
Without any it may not `REINDEX` either."""

import sys

import psycopg
from lib import verdict
from shared import shared_cluster

STEPS = [
    ("ALTER TABLE t OWNER TO ann", "LOCK TABLE"),
    ("REVOKE SELECT, INSERT, UPDATE, DELETE, TRUNCATE ON t FROM ann", "LOCK TABLE"),
    ("REVOKE ALL ON t FROM ann", "42501"),
    ("GRANT SELECT, INSERT ON t TO ann", "42501"),
    ("GRANT DELETE ON t TO ann", "LOCK TABLE"),
    ("REVOKE ALL ON t FROM ann; GRANT ALL ON t TO ann", "LOCK TABLE"),
]


def outcome(url, sql):
    with psycopg.connect(url, user="ann", password="pw") as ann:
        try:
            return ann.execute(sql).statusmessage
        except psycopg.Error as error:
            return error.sqlstate


with (
    shared_cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 6) as c,
    psycopg.connect(c.url(1), autocommit=True) as admin,
):
    admin.execute("CREATE USER ann PASSWORD 'pw'; CREATE TABLE t (k int PRIMARY KEY)")
    got = []
    for change, _ in STEPS:
        admin.execute(change)
        got.append((change, outcome(c.url(1), "LOCK t")))
    assert outcome(c.url(1), "REINDEX TABLE t") == "REINDEX"
    admin.execute("REVOKE ALL ON t FROM ann")
    reindex = outcome(c.url(1), "REINDEX TABLE t")
    sys.exit(verdict((STEPS, "42501"), (got, reindex), got == STEPS and reindex == "42501"))
