"""A role's statements may take 2 s, by leasegrid.max_statement_time. It prepares a statement, and replaces a function, so
that planning the statement again takes minutes. It then binds and executes that, as a driver does. The limit must end it.
CONTROL=1 runs it by SQL's EXECUTE."""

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
    login(c, 1).execute("CREATE USER ann PASSWORD 'secret'; ALTER ROLE ann SET leasegrid.max_statement_time = '2s'")
    ann, given = login(c, 2, "ann"), []
    define = (
        "CREATE OR REPLACE FUNCTION pg_temp.f(x int) RETURNS int LANGUAGE plpgsql AS 'BEGIN {} RETURN x; END'".format
    )
    ann.execute(define(""))
    prepared = ann.pgconn.prepare(b"s", b"SELECT ARRAY[" + b", ".join([b"pg_temp.f(1)"] * 3000) + b"]")
    assert not prepared.error_message
    ann.execute(define("x := x + 1;" * 10000))

    def run():
        if CONTROL:
            return answer(ann, "EXECUTE s")
        ann.pgconn.send_query_prepared(b"s", [])
        try:
            while ann.pgconn.is_busy():
                time.sleep(0.05)
                ann.pgconn.consume_input()
        except psycopg.OperationalError:
            return "connection lost"
        return ann.pgconn.get_result().error_message.decode() or "ok"

    began = time.monotonic()
    work = threading.Thread(target=lambda: given.append(run()), daemon=True)
    work.start()
    work.join(15)
    got, ok = f"{given or 'no answer'} after {time.monotonic() - began:.1f} s", bool(given)
    c.kill(2)
    return verdict("an answer or an error within 15 s", got, ok)


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(main(c))
