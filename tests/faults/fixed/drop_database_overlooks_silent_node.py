"""A database's only session is on a node that has just stalled. `DROP DATABASE` must fail while that node counts as up,
and warn of it once it is down. The session must then save nothing more."""

import asyncio
import signal
import sys

import psycopg
from lib import ask, cluster, verdict


def outcome(db, sql):
    try:
        return db.execute(sql).statusmessage
    except psycopg.Error as error:
        return error.sqlstate


with cluster("--memory-mib 256 --row-cache-mib 16") as c:
    assert asyncio.run(ask(c, 1, "CREATE DATABASE shop")) == []
    user, admin = psycopg.connect(c.url(8), dbname="shop", autocommit=True), psycopg.connect(c.url(1), autocommit=True)
    user.execute("CREATE TABLE orders (id int PRIMARY KEY)")
    warnings = []
    admin.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
    c.signal(8, signal.SIGSTOP)
    while (dropped := outcome(admin, "DROP DATABASE shop")) == "58000":
        print("refused while node 8 counts as up")
    c.signal(8, signal.SIGCONT)
    got = dropped, "node 8 did not answer" in str(warnings), outcome(user, "INSERT INTO orders VALUES (1)")
sys.exit(verdict("a drop with a warning, and then no table", got, got == ("DROP DATABASE", True, "42P01")))
