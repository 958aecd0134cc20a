"""A node is frozen together with both its clocks, until after its trust in the catalog has ended. So nobody tells it of
a `REVOKE` or a new password, and its connections stay. What it is sent first, no owner may serve, and the old password
must not log in. In the control its clocks count the pause."""

import asyncio
import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
from cluster import FAKETIME
from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"
MADE = """CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0), (3, 0);
CREATE USER app PASSWORD 'app'; GRANT ALL ON t TO app"""
STATEMENTS = [
    "SELECT n FROM t WHERE id = 1",
    "UPDATE t SET n = n + 1 WHERE id = 2",
    "SELECT count(*) FROM t a FULL JOIN t b USING (n)",
    "INSERT INTO t VALUES ((random() * 1e9)::int + 9, 0)",
    "SELECT lease_try_acquire('t', (random() * -1e9)::int)",
    "SELECT count(*) FROM t a FULL JOIN t b USING (id)",
]


def outcome(work, *arguments):
    try:
        work(*arguments)
    except psycopg.Error as error:
        return error.sqlstate
    return "done"


with cluster("--memory-mib 256 --row-cache-mib 16") as c, ThreadPoolExecutor(8) as clients:
    offset = Path(c.root, "offset")
    offset.write_text("+0")
    c.kill(8)
    os.environ.update(LD_PRELOAD=FAKETIME, FAKETIME_TIMESTAMP_FILE=str(offset), FAKETIME_NO_CACHE="1")
    c.start(8)
    del os.environ["LD_PRELOAD"]
    assert asyncio.run(ask(c, 1, MADE)) == []
    while asyncio.run(ask(c, 8, STATEMENTS[0])) != [["0"]]:
        time.sleep(0.1)

    def log_in():
        return psycopg.connect(c.url(8), user="app", password="app", autocommit=True)

    apps = [log_in() for _ in STATEMENTS]
    apps[-1].execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    for db, sql in zip(apps, STATEMENTS, strict=True):
        db.execute(sql)
    c.freeze(8)
    time.sleep(0.2)
    stopped = time.monotonic()
    time.sleep(3.5)
    assert asyncio.run(ask(c, 1, "REVOKE ALL ON t FROM app; ALTER USER app PASSWORD 'new'")) == []
    sent = [clients.submit(outcome, db.execute, sql) for db, sql in zip(apps, STATEMENTS, strict=True)]
    sent.append(clients.submit(outcome, log_in))
    time.sleep(0.2)
    offset.write_text("+0" if CONTROL else f"-{time.monotonic() - stopped:.3f}")
    c.signal(8, signal.SIGCONT)
    got = [answer.result() for answer in sent]
    rows = asyncio.run(ask(c, 1, "SELECT count(*), sum(n) FROM t"))
sys.exit(verdict("none is done, and nothing saved", (got, rows), "done" not in got and rows == [["4", "1"]]))
