"""A role with only a login makes long temporary functions until it is refused, and stays connected. The administrator
must still be able to make and alter tables. CONTROL=1 makes one short function."""

import os
import sys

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
    admin.execute("CREATE USER ann PASSWORD 'secret'; CREATE TABLE orders (id int PRIMARY KEY)")
    ann, size = login(c, 2, "ann"), 4 << 20
    for i in range(1 if CONTROL else 80):
        body = f"SELECT 1 /*{'x' * (10 if CONTROL else size)}*/"
        if answer(ann, f"CREATE FUNCTION pg_temp.f{i}() RETURNS int LANGUAGE sql AS '{body}'") != "ok":
            size //= 4
        if size < 16:
            break
    got = [
        answer(admin, sql) for sql in ("CREATE TABLE fresh (id int PRIMARY KEY)", "ALTER TABLE orders ADD note text")
    ]
    return verdict(["ok", "ok"], got, got == ["ok", "ok"])


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(main(c))
