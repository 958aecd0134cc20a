"""A role may have two connections, and has both at one node. That node is paused until the others count it as down, and
the role logs in twice elsewhere. Once the node has woken, at most two sessions may work. Each of three nodes has its
turn, so at least two of them do not keep the count. CONTROL=1 pauses no node."""

import os
import signal
import sys
import time

import psycopg
from lib import cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"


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


def try_login(c, node):
    try:
        return login(c, node, "ann")
    except psycopg.OperationalError:
        return None


def main(c):
    admin = login(c, 1)
    admin.execute("CREATE USER ann PASSWORD 'secret' CONNECTION LIMIT 2")
    most = []
    for node in (4, 5, 6):
        sessions = [login(c, node, "ann") for _ in range(2)]
        if not CONTROL:
            c.freeze(node)
            end = time.monotonic() + 15
            while (
                answer(admin, f"SELECT state FROM leasegrid.nodes WHERE id = {node}") == [("up",)]
                and time.monotonic() < end
            ):
                time.sleep(0.2)
            time.sleep(1)
        sessions += filter(None, [try_login(c, 2) for _ in range(2)])
        if not CONTROL:
            c.signal(node, signal.SIGCONT)
            c.wait_healthy(20)
            time.sleep(5)
        most.append(sum(answer(own, "SELECT 1") == [(1,)] for own in sessions))
        for own in sessions:
            own.close()
        time.sleep(1)
    return verdict("at most 2 working sessions each time", most, max(most) <= 2)


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(main(c))
