"""A node is frozen together with both its clocks, as a virtual machine can be, and cut off while a
`REVOKE` returns. Its next statements must not run by the old rights. In the control its clocks count the pause."""

import asyncio
import os
import signal
import sys
import time
from pathlib import Path

import firewall
import psycopg
from cluster import FAKETIME
from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"
MADE = """CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0), (3, 0);
CREATE USER app PASSWORD 'app'; GRANT ALL ON t TO app"""
STATEMENTS = [
    "SELECT n FROM t WHERE id = 1",
    "UPDATE t SET n = n + 1 WHERE id = 2",
    "SELECT sum(n) FROM t",
    "SELECT count(*) FROM t a JOIN t b USING (n)",
    "INSERT INTO t VALUES ((random() * 1e9)::int + 9, 0)",
    "SELECT lease_try_acquire('t', (random() * -1e9)::int)",
]


def outcome(db):
    result, _ = db.pgconn.get_result(), db.pgconn.get_result()
    assert not db.broken, result.error_message
    return (result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) or b"done").decode()


firewall.install()
with cluster("--memory-mib 256 --row-cache-mib 16") as c:
    offset = Path(c.root, "offset")
    offset.write_text("+0")
    c.kill(8)
    os.environ.update(LD_PRELOAD=FAKETIME, FAKETIME_TIMESTAMP_FILE=str(offset), FAKETIME_NO_CACHE="1")
    os.setregid(5008, -1)  # LD_PRELOAD is ignored unless the real group is the effective one.
    c.start(8)
    os.setregid(0, 0)
    del os.environ["LD_PRELOAD"]
    assert asyncio.run(ask(c, 1, MADE)) == []
    while asyncio.run(ask(c, 8, STATEMENTS[0])) != [["0"]]:
        time.sleep(0.1)
    apps = [psycopg.connect(c.url(8), user="app", password="app", autocommit=True) for _ in STATEMENTS]
    for db, sql in zip(apps, STATEMENTS, strict=True):
        db.execute(sql)
    c.freeze(8)
    time.sleep(0.2)
    stopped = time.monotonic()
    firewall.cut((other, 8) for other in range(1, 8))
    assert asyncio.run(ask(c, 1, "REVOKE ALL ON t FROM app")) == []
    for db, sql in zip(apps, STATEMENTS, strict=True):
        db.pgconn.send_query(sql.encode())
    offset.write_text("+0" if CONTROL else f"-{time.monotonic() - stopped:.3f}")
    firewall.cut([])
    c.signal(8, signal.SIGCONT)
    got = [outcome(db) for db in apps]
sys.exit(verdict("none is done", got, "done" not in got))
