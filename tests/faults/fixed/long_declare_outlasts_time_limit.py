"""A role's statements may take 1 s, by leasegrid.max_statement_time. It sends a DO block that declares 150,000 variables,
and then a cancel, and the administrator ends its session. The statement must end within a few seconds. CONTROL=1 has a
block that loops for ever instead."""

import os
import sys
import threading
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


def main(c):
    admin = login(c, 1)
    admin.execute("CREATE USER ann PASSWORD 'secret'; ALTER ROLE ann SET leasegrid.max_statement_time = '1s'")
    ann, given = login(c, 2, "ann"), []
    variables = " ".join(f"v{i:06} int := 0;" for i in range(150_000))
    block = "DO $$ BEGIN LOOP END LOOP; END $$" if CONTROL else f"DO $$ DECLARE {variables} BEGIN END $$"
    pid, began = ann.info.backend_pid, time.monotonic()
    work = threading.Thread(target=lambda: given.append(answer(ann, block)), daemon=True)
    work.start()
    work.join(5)
    if work.is_alive():
        print(
            "cancel and terminate gave", answer(admin, f"SELECT pg_cancel_backend({pid}), pg_terminate_backend({pid})")
        )
        work.join(10)
    got, ok = f"{given or 'no answer'} after {time.monotonic() - began:.1f} s", bool(given)
    c.kill(2)
    return verdict("an answer or an error within 15 s", got, ok)


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(main(c))
