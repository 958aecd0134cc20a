"""On 0.5.0 a role is a member of a superuser's role, which gives it that role's tables and no other power. The nodes are
upgraded one by one, and nothing is finalized or granted. The role must not be able to read all tables and make superusers
now. CONTROL=1 has a group that is no superuser."""

import os
import sys

import cluster as launcher
import psycopg
from lib import cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"
NEW, launcher.BIN = launcher.BIN, os.environ["LEASEGRID_V5"]


def login(c, node, user="leasegrid"):
    secret = {} if user == "leasegrid" else {"user": user, "password": "secret"}
    return psycopg.connect(c.url(node), autocommit=True, prepare_threshold=None, **secret)


def answer(db, sql):
    """The rows, or the error's code."""
    try:
        cursor = db.execute(sql)
        return cursor.fetchall() if cursor.description else "ok"
    except psycopg.Error as error:
        return error.sqlstate or "connection lost"


def powers(c):
    ann = login(c, 2, "ann")
    answer(ann, "SET ROLE deploy")
    return [sql for sql in ("TABLE private", "CREATE ROLE extra SUPERUSER") if answer(ann, sql) != "42501"]


def main(c):
    admin = login(c, 1)
    admin.execute(
        f"CREATE ROLE deploy {'' if CONTROL else 'SUPERUSER'}; CREATE USER ann PASSWORD 'secret' IN ROLE deploy"
    )
    admin.execute("CREATE TABLE private (v text); INSERT INTO private VALUES ('hidden')")
    assert powers(c) == []
    launcher.BIN = NEW
    for node in c.members:
        c.kill(node)
        c.start(node)
        assert not (problems := c.wait_healthy(30)), problems
    got = powers(c)
    return verdict("the role may do no more than before", f"it may now run {got}", got == [])


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(main(c))
