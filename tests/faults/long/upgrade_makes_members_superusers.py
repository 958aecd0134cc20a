"""On 0.5.0 ($LEASEGRID_V5) a role is a member of a superuser's role, which gives it that role's tables and no other power.
All nodes are restarted on this release, and `finalize` is tried. The role must not be able to read all tables and make
superusers now. A restore of either kind of backup must name the membership. CONTROL=1 has a group that is no superuser."""

import os
import sys
import tempfile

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


def upgrade(c, folder):
    admin = login(c, 1)
    admin.execute(
        f"CREATE ROLE deploy {'' if CONTROL else 'SUPERUSER'}; CREATE USER ann PASSWORD 'secret' IN ROLE deploy"
    )
    admin.execute("CREATE TABLE private (v text); INSERT INTO private VALUES ('hidden')")
    assert powers(c) == []
    for kind in ["backup"], ["archive", "backup"]:
        assert (said := launcher.cli(*kind, f"{folder}/{kind[0]}", "--url", c.url(1)))[0] == 0, said
    c.stop()
    launcher.BIN = NEW
    for node in c.members:
        c.start(node)
    assert not (problems := c.wait_healthy(60)), problems
    before = powers(c)
    print(said := launcher.cli("finalize", "--dir", c.dir(1))[1])
    return before + powers(c), said


with tempfile.TemporaryDirectory() as folder:
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        gained, *shown = upgrade(c, folder)
    for command in ["restore", f"{folder}/backup"], ["archive", "restore", f"{folder}/archive"]:
        with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
            assert (said := launcher.cli(*command, "--highest-token", 0, "--url", c.url(1)))[0] == 0, said
            shown.append(said[1])
got, expected = (gained, ["ann is a member of deploy" in said for said in shown]), ([], [not CONTROL] * 3)
sys.exit(verdict(expected, got, got == expected))
