"""A statement that runs functions or triggers obeys the rules that any other does. See docs/generated-tests.md."""

import os
import time
from contextlib import ExitStack, closing
from itertools import product

import pytest
from generated.player import PATIENCE, Connection
from generated.search import Search, seeds
from generated.stories import Author, LossAuthor, simpler
from generated.wrapped import DEFINITIONS, IN_FUNCTION, IN_TRIGGER, WrappingStage
from test_foreign_keys import answer
from twins import assert_alike, connect, new_database, scripts


@pytest.mark.parametrize("writes_in", [IN_FUNCTION, IN_TRIGGER], ids=["function", "trigger"])
def test_stories_inside_code(own_cluster, writes_in):
    urls = own_cluster.urls
    with connect(urls[0]) as db:
        db.execute(DEFINITIONS)
    for author, chosen in (Author, seeds(80)), (LossAuthor, seeds(15)):
        stories = lambda seed, author=author: author(f"{seed} {writes_in}").story()  # noqa: E731
        counts = Search(stories, lambda: WrappingStage(urls, os.getpid(), writes_in), simpler).run(chosen, at_once=6)
        assert counts["whole stories"] >= 0.75 * len(chosen) - 1


TABLES = """
CREATE TABLE p (id int PRIMARY KEY);
CREATE TABLE t (id int PRIMARY KEY, n int, parent int REFERENCES p ON DELETE CASCADE);
CREATE TABLE u (id int PRIMARY KEY, n int);
CREATE TABLE audit (n bigint);
CREATE FUNCTION total() RETURNS bigint STABLE LANGUAGE plpgsql AS $$
    BEGIN RETURN (SELECT coalesce(sum(n), 0) FROM t) + (SELECT sum(n) FROM u); END $$;
CREATE FUNCTION volatile() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF current_setting('application_name') <> 'writer' THEN RETURN coalesce(NEW, OLD); END IF;
    INSERT INTO audit SELECT total();
    PERFORM pg_advisory_xact_lock(1);
    RETURN CASE TG_OP WHEN 'DELETE' THEN OLD ELSE NEW END;
END $$;
CREATE FUNCTION stable() RETURNS trigger STABLE LANGUAGE plpgsql AS $$ BEGIN
    IF current_setting('application_name') <> 'writer' THEN RETURN coalesce(NEW, OLD); END IF;
    RAISE NOTICE '%', total();
    PERFORM pg_advisory_xact_lock(1);
    RAISE NOTICE '%', total();
    RETURN CASE TG_OP WHEN 'DELETE' THEN OLD ELSE NEW END;
END $$;
SET application_name = writer;
PREPARE prepared(int) AS UPDATE t SET n = n + $1
"""
ROWS = """
DELETE FROM t; DELETE FROM p; DELETE FROM u;
INSERT INTO p VALUES (1), (2); INSERT INTO t VALUES (1, 1, 1); INSERT INTO u VALUES (5, 10); DELETE FROM audit
"""
ROUTES = [
    "INSERT INTO t SELECT id, n FROM u",
    "UPDATE t SET n = n + 1",
    "DELETE FROM t WHERE n > 0",
    "DELETE FROM t WHERE id IN (1, 2)",
    "INSERT INTO t SELECT 1, n FROM u ON CONFLICT (id) DO UPDATE SET n = excluded.n",
    "MERGE INTO t USING u ON t.id = u.id WHEN NOT MATCHED THEN INSERT VALUES (u.id, u.n)",
    "WITH gone AS (DELETE FROM t RETURNING n) SELECT sum(n) + (SELECT n FROM u) FROM gone",
    "COPY t (id, n) FROM STDIN /*7\t7\n8\t8\n*/",
    "EXPLAIN ANALYZE UPDATE t SET n = n + 1",
    "EXECUTE prepared(1)",
    "DELETE FROM p WHERE id = 1",
    "TRUNCATE t",
]
CHANGE = "INSERT INTO t VALUES (2, 100, 2); UPDATE u SET n = n + 1000"
RIVALS = [CHANGE, f"LOCK TABLE t IN EXCLUSIVE MODE; {CHANGE}", f"ALTER TABLE t ALTER n SET DEFAULT 0; {CHANGE}"]


class Server:
    def __init__(self, url, stack):
        self.db = stack.enter_context(connect(url))
        self.writer, self.rival = (stack.enter_context(closing(Connection(url))) for _ in range(2))
        self.writer.db.execute(TABLES)
        self.notices = []
        self.writer.db.add_notice_handler(lambda notice: self.notices.append(notice.message_primary))

    def start(self, client, sql):
        """Returns once it has ended, or waits for a lock."""
        client.send_text(sql)
        deadline, waiting = (
            time.monotonic() + PATIENCE,
            f"SELECT FROM pg_locks WHERE pid = {client.pid} AND NOT granted",
        )
        while client.answer(0.01) is None and not self.db.execute(waiting).rowcount:
            assert time.monotonic() < deadline, sql

    def race(self, route, rival, is_rival_first=False):
        """The rival begins while a trigger waits. The write is not first in its block, so it starts again alone."""
        self.db.execute(ROWS)
        self.db.execute("SELECT pg_advisory_lock(1)")
        self.notices.clear()
        if is_rival_first:
            self.db.execute(f"BEGIN; {rival}; COMMIT")
        self.writer.db.execute("BEGIN; SELECT 1")
        self.start(self.writer, route)
        self.start(self.rival, "SELECT" if is_rival_first else f"BEGIN; {rival}; COMMIT")
        self.db.execute("SELECT pg_advisory_unlock(1)")
        lines = self.writer.answer(PATIENCE)
        self.writer.db.execute("COMMIT")
        errors = [line for line in self.rival.answer(PATIENCE) if line.startswith("ERROR")]
        saved = [self.db.execute(f"SELECT * FROM {table} ORDER BY 1").fetchall() for table in ("t", "audit")]
        return [line for line in lines if "EXPLAIN" not in route or "ERROR" in line], errors, [*self.notices], saved


@pytest.mark.parametrize("function", ["volatile", "stable"])
def test_every_route_beside_a_rival(url, postgres_url, function):
    """It ends as in PostgreSQL. That makes a lock or a migration wait for the write, so here either may come first."""
    with ExitStack() as stack:
        ours, theirs = (Server(stack.enter_context(new_database(own)), stack) for own in (url, postgres_url))
        wrong = []
        for when, level in product(("BEFORE", "AFTER"), ("STATEMENT", "ROW")):
            events = "INSERT OR UPDATE OR DELETE" + " OR TRUNCATE" * (level == "STATEMENT")
            for server in ours, theirs:
                server.db.execute(
                    f"CREATE OR REPLACE TRIGGER own {when} {events} ON t FOR EACH {level} EXECUTE FUNCTION {function}()"
                )
            # Once its rows are written, a statement has met all table locks.
            for route, rival in product(ROUTES, RIVALS if when == "BEFORE" else [CHANGE]):
                got, expected = ours.race(route, rival), theirs.race(route, rival)
                if got != expected and (rival == CHANGE or got != theirs.race(route, rival, is_rival_first=True)):
                    wrong.append(f"{when} {level}: {route} beside {rival}\n  ours:   {got}\n  theirs: {expected}")
        assert not wrong, "\n".join(wrong)


@scripts("""
a trigger cannot empty the table that is being written
CREATE TABLE p (id int PRIMARY KEY); CREATE TABLE t (id int REFERENCES p ON UPDATE CASCADE); INSERT INTO p VALUES (1)
INSERT INTO t VALUES (1)
CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN TRUNCATE t; RETURN NEW; END $$
CREATE TRIGGER f BEFORE INSERT OR UPDATE ON t EXECUTE FUNCTION f()
EXPLAIN ANALYZE INSERT INTO t VALUES (1) ¦ UPDATE p SET id = 2 ¦ TABLE t

a stable trigger sees the parent's change only before its cascade has ended
CREATE TABLE p (id int PRIMARY KEY); CREATE TABLE t (id int REFERENCES p ON DELETE CASCADE)
CREATE FUNCTION f() RETURNS trigger STABLE LANGUAGE plpgsql AS $$ BEGIN
  PERFORM set_config('seen.' || TG_NAME, (SELECT count(*) FROM p) || ' ' || (SELECT count(*) FROM t), false);
  RETURN OLD; END $$
CREATE TRIGGER a BEFORE DELETE ON t FOR EACH ROW EXECUTE FUNCTION f()
CREATE TRIGGER b AFTER DELETE ON t FOR EACH ROW EXECUTE FUNCTION f()
CREATE CONSTRAINT TRIGGER c AFTER DELETE ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION f()
INSERT INTO p VALUES (1); INSERT INTO t VALUES (1) ¦ DELETE FROM p
SELECT current_setting('seen.a'), current_setting('seen.b'), current_setting('seen.c')

sequences rise through calls and triggers
CREATE SEQUENCE s; CREATE TABLE t (id int PRIMARY KEY, a int, b int); INSERT INTO t SELECT generate_series(1, 3)
CREATE FUNCTION n() RETURNS int LANGUAGE plpgsql AS $$ DECLARE own int := nextval('s'); BEGIN RETURN own; END $$
SELECT nextval('s'), n() FROM generate_series(1, 3)
CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.b := n(); RETURN NEW; END $$
CREATE TRIGGER f BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION f()
UPDATE t SET a = nextval('s') ¦ SELECT a, b FROM t ORDER BY a

endless nesting fails on every route
CREATE TABLE p (id int PRIMARY KEY); CREATE TABLE t (id int REFERENCES p ON DELETE CASCADE)
CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE n int := pg_trigger_depth(); BEGIN
  EXECUTE format('DO $b$ BEGIN INSERT INTO p VALUES (%s); INSERT INTO t VALUES (%s); END $b$', n, n);
  WITH gone AS (DELETE FROM p WHERE id = n RETURNING id) SELECT count(*) INTO n FROM gone; RETURN OLD; END $$
CREATE TRIGGER f BEFORE DELETE ON t FOR EACH ROW EXECUTE FUNCTION f()
INSERT INTO p VALUES (0); INSERT INTO t VALUES (0) ¦ DELETE FROM p
""")
def test_scripts(script, url, postgres_url):
    assert_alike(script, url, postgres_url)


STOCK = """
CREATE TABLE stock (id int PRIMARY KEY, n int);
CREATE TABLE notes (n int);
INSERT INTO stock VALUES (1, 0);
CREATE FUNCTION amount() RETURNS int LANGUAGE sql AS 'SELECT n FROM stock WHERE id = 1';
CREATE FUNCTION stable_amount() RETURNS int STABLE LANGUAGE sql AS 'SELECT n FROM stock WHERE id = 1';
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.n := amount(); RETURN NEW; END';
CREATE TRIGGER note BEFORE INSERT ON notes FOR EACH ROW EXECUTE FUNCTION note();
CREATE FUNCTION store(bigint) RETURNS void LANGUAGE sql AS 'UPDATE stock SET n = -1';
CREATE PROCEDURE store_it(bigint) LANGUAGE sql AS 'UPDATE stock SET n = -1';
PREPARE store(bigint) AS SELECT store($1);
PREPARE acquire(int) AS SELECT $1, lease_acquire('stock', 1, wait => '60s')
"""
ACQUIRE = "lease_acquire('stock', 1, wait => '60s')"


def test_no_read_before_a_grant_is_shown(url):
    statements = {
        f"SELECT amount(), {ACQUIRE}": "ERROR 40001",
        "SELECT amount(), lease_acquire('stock', 1, wait => '60s', attach => false)": "ERROR 40001",
        "SELECT stable_amount(), lease_acquire_range('stock', 0, 9, wait => '60s')": "ERROR 40001",
        f"INSERT INTO notes VALUES (0) RETURNING n, {ACQUIRE}": "ERROR 40001",
        "EXECUTE acquire(amount())": "ERROR 40001",
        f"SELECT {ACQUIRE} > 0, amount()": "t|1",
    }
    with new_database(url) as own, connect(own) as holder, closing(Connection(own)) as waiter:
        waiter.db.execute(STOCK)
        for sql, line in statements.items():
            holder.execute("SELECT lease_acquire('stock', 1, ttl => '1h', wait => '60s')")
            holder.execute("UPDATE stock SET n = 0")
            waiter.send_text(sql)
            assert waiter.outcome(holder, 0.01) == ["WAITS"], sql
            holder.execute("UPDATE stock SET n = 1 RETURNING lease_release()")
            assert waiter.answer(PATIENCE) == [line], sql


def test_no_release_lifts_the_fence_from_code(url):
    with new_database(url) as own, connect(own) as other, connect(own) as stale:
        stale.execute(STOCK)
        for form in "SELECT store({})", "CALL store_it({})", "EXECUTE store({})", "SELECT store(n) FROM {} n":
            stale.execute(f"SELECT {ACQUIRE}")
            other.execute("SELECT lease_revoke('stock', 1)")
            assert "55L01" in str(answer(stale, form.format("lease_release()"))), form
            stale.execute("SELECT lease_release()")
        assert other.execute("TABLE stock").fetchall() == [(1, 0)]


def test_code_reads_at_its_statements_moment(url):
    """A transfer commits between two reads."""
    schema = """
    CREATE TABLE accounts (id int PRIMARY KEY, n int); INSERT INTO accounts VALUES (1, 50), (2, 50);
    CREATE TABLE t (n int); INSERT INTO t VALUES (0);
    CREATE FUNCTION first() RETURNS int STABLE LANGUAGE plpgsql AS $$ DECLARE own int; BEGIN
        SELECT n INTO own FROM accounts WHERE id = 1; PERFORM pg_advisory_xact_lock(1); RETURN own; END $$;
    CREATE FUNCTION second() RETURNS int STABLE LANGUAGE sql AS 'SELECT n FROM accounts WHERE id = 2';
    CREATE FUNCTION later() RETURNS int LANGUAGE sql AS 'SELECT n FROM accounts WHERE id = 2';
    PREPARE save(int) AS UPDATE t SET n = $1 + (SELECT n FROM accounts WHERE id = 2)
    """
    with new_database(url) as own, connect(own) as other, closing(Connection(own)) as reader:
        reader.db.execute(schema)
        for level, sql in (
            ("read committed", "EXECUTE save(first())"),
            ("read committed", "ALTER TABLE t ALTER n TYPE bigint USING first() + second()"),
            ("repeatable read", "ALTER TABLE t ALTER n TYPE int USING first() + later()"),
        ):
            other.execute("UPDATE t SET n = 0; SELECT pg_advisory_lock(1)")
            reader.db.execute(f"SET default_transaction_isolation = '{level}'")
            reader.send_text(sql)
            while not other.execute("SELECT FROM pg_locks WHERE locktype = 'advisory' AND NOT granted").rowcount:
                assert reader.answer(0.01) is None, reader.message
            other.execute("UPDATE accounts SET n = n + CASE id WHEN 1 THEN -1 ELSE 1 END")
            other.execute("SELECT pg_advisory_unlock(1)")
            reader.answer(PATIENCE)
            assert other.execute("TABLE t").fetchall() == [(100,)], (sql, reader.message)
