"""`LISTEN` and `NOTIFY` work across nodes. A last notification ends each list, so no test waits to hear nothing."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import psycopg
import pytest
from test_foreign_keys import answer
from twins import connect, in_database, new_database

PATIENCE = 120


def heard_until_end(ear):
    heard = []
    for notification in ear.notifies(timeout=PATIENCE):
        if notification.payload == "end":
            return heard
        heard.append((notification.channel, notification.payload))
    raise AssertionError(f"no end came after {heard}")


SCRIPT = """ear> LISTEN a; LISTEN "B"; LISTEN a ¦ NOTIFY a ¦ NOTIFY b ¦ NOTIFY "B", 'it''s é'
    ¦ SELECT pg_notify('a', NULL) ¦ BEGIN ¦ NOTIFY a, 'undone' ¦ ROLLBACK ¦ NOTIFY a, 'failed'; SELECT 1 / 0
    ¦ BEGIN ¦ NOTIFY a, '2' ¦ NOTIFY a, '1' ¦ NOTIFY a, '2' ¦ SAVEPOINT s ¦ NOTIFY a, 'undone' ¦ ROLLBACK TO s ¦ COMMIT
    ¦ BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY ¦ SELECT pg_notify('a', count(*)::text) FROM t ¦ COMMIT
    ¦ INSERT INTO t VALUES (1), (2) ¦ INSERT INTO t VALUES (3), (1) ¦ NOTIFY a, 'first'; DELETE FROM t WHERE id = 1
    ¦ BEGIN ISOLATION LEVEL SERIALIZABLE ¦ CREATE TABLE u () ¦ INSERT INTO t VALUES (4) ¦ COMMIT
    ¦ DO $$ BEGIN NOTIFY a, 'undone'; RAISE 'no'; EXCEPTION WHEN OTHERS THEN NOTIFY a, 'caught'; END $$
    ¦ SELECT pg_notify('', 'x') ¦ SELECT pg_notify(repeat('x', 64), '') ¦ SELECT pg_notify('a', repeat('x', 8000))
    ¦ ear> BEGIN; LISTEN c; UNLISTEN a; ROLLBACK ¦ NOTIFY c ¦ NOTIFY a, 'still' ¦ ear> LISTEN d; NOTIFY d, 'own'
    ¦ NOTIFY a, 'end' ¦ hear ¦ ear> UNLISTEN a ¦ NOTIFY a ¦ NOTIFY d, 'end' ¦ hear
    ¦ ear> UNLISTEN *; LISTEN e ¦ NOTIFY d ¦ NOTIFY e, 'end' ¦ hear
    ¦ ear> DISCARD ALL ¦ ear> LISTEN f ¦ NOTIFY e ¦ NOTIFY f, 'end' ¦ hear"""


def test_listeners_hear_what_those_of_postgresql_do(cluster, postgres_url):
    def play(url, other_url):
        with new_database(url) as url, connect(url) as db, connect(in_database(other_url, "twin")) as ear:
            db.execute("""CREATE TABLE t (id int PRIMARY KEY); CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql
                AS $$ BEGIN PERFORM pg_notify('a', NEW.id::text); RETURN NULL; END $$;
                CREATE TRIGGER f AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION f()""")
            steps = [step.strip() for step in SCRIPT.split("¦")]
            return [
                heard_until_end(ear)
                if step == "hear"
                else answer(ear if step.startswith("ear> ") else db, step.removeprefix("ear> "))
                for step in steps
            ]

    assert play(*cluster.urls[:2]) == play(postgres_url, postgres_url)


def test_a_listener_hears_only_its_database_and_only_between_transactions(cluster):
    with new_database(cluster.urls[0]) as url, connect(url) as db, connect(url) as ear:
        ear.execute("LISTEN a")
        with connect(cluster.urls[0]) as stranger:
            stranger.execute("NOTIFY a, 'elsewhere'")
        with ear.transaction():
            db.execute("NOTIFY a, 'later'")
            ear.execute("SELECT 1")
            assert not list(ear.notifies(timeout=0))
        first = next(ear.notifies(timeout=PATIENCE))
        assert (first.payload, first.pid) == ("later", db.info.backend_pid)


def test_notifications_come_in_the_order_of_commits_which_can_be_read(cluster):
    urls = [in_database(url, "twin") for url in cluster.urls]

    def send(url):
        with connect(url) as db:
            for _ in range(20):
                sql = "UPDATE t SET n = n + 1 WHERE id = 1 RETURNING pg_notify('a', n::text)"
                while answer(db, sql) == b"40001":
                    continue

    with new_database(cluster.urls[0]) as url, connect(url) as db, ExitStack() as stack, ThreadPoolExecutor(3) as pool:
        db.execute("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)")
        ears = [stack.enter_context(connect(url)) for url in urls[2:5]]
        [ear.execute("LISTEN a") for ear in ears]
        sending = pool.map(send, urls[:3])
        for n, notification in enumerate(ears[0].notifies(timeout=PATIENCE, stop_after=60), 1):
            assert int(notification.payload) == n <= db.execute("SELECT n FROM t").fetchone()[0]
        list(sending)
        db.execute("NOTIFY a, 'end'")
        assert [heard_until_end(ear) for ear in ears] == [[], *[[("a", str(n)) for n in range(1, 61)]] * 2]


def has_stopped(pid):
    try:
        return all("(stopped)" in thread.read_text() for thread in Path(f"/proc/{pid}/task").glob("*/status"))
    except (FileNotFoundError, ProcessLookupError):
        # A thread has just ended.
        return False


def test_a_late_sync_does_not_time_out_a_notifying_commit(cluster):
    with connect(cluster.urls[0]) as db, connect(cluster.urls[1]) as ear:
        ear.execute("LISTEN late")
        db.execute("SET statement_timeout = '2s'")
        with db.pipeline():
            db.execute("SELECT pg_notify('late', '')").fetchall()
            time.sleep(2.5)
        db.execute("RESET statement_timeout")
        db.execute("NOTIFY late, 'end'")
        assert heard_until_end(ear) == [("late", "")]


def test_a_listener_whose_node_was_paused_is_disconnected_and_the_others_hear_all(own_cluster):
    urls, pid = own_cluster.urls, own_cluster.pid(2)
    with connect(urls[0]) as db, connect(urls[1]) as ear, connect(urls[2]) as paused:
        ear.execute("LISTEN a"), paused.execute("LISTEN a")
        os.kill(pid, signal.SIGSTOP)
        try:
            while not has_stopped(pid):
                time.sleep(0.01)
            while answer(db, "NOTIFY a, 'missed'") == b"40001":
                continue
        finally:
            os.kill(pid, signal.SIGCONT)
        db.execute("NOTIFY a, 'end'")
        assert heard_until_end(ear) == [("a", "missed")]
        with pytest.raises(psycopg.OperationalError):
            heard_until_end(paused)
