"""Logical replication out of a cluster, to PostgreSQL and to a client that shows each message."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial

import psycopg
import pytest
from conftest import PG_BIN, new_cluster, run
from psycopg import errors
from subscriber import Stream, await_copy, confirmed, new_subscriber, one, subscription, until
from test_pg_dump import needs_pg_dump
from twins import as_role, connect, new_database


@pytest.fixture(scope="module")
def publisher():
    with new_cluster() as cluster:
        yield cluster


@pytest.fixture
def url(publisher):
    with new_database(publisher.urls[0]) as url:
        yield url
        with connect(url) as db:
            for (slot,) in db.execute("SELECT slot_name FROM pg_replication_slots").fetchall():
                with psycopg.connect(url, replication="database", autocommit=True) as own:
                    own.execute(f"DROP_REPLICATION_SLOT {slot} WAIT")


@pytest.fixture
def copy():
    with new_subscriber() as url, connect(url) as db:
        yield db


def publish(db, definitions, what="ALL TABLES"):
    db.execute(definitions)
    db.execute(f"CREATE PUBLICATION p FOR {what}")
    db.execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")


def sent(url, db, publication="p"):
    """What the slot has, which it then passes."""
    with Stream(url, "s", publication) as stream:
        transactions = stream.read(db)
        stream.confirm(db)
    return transactions


def test_a_transactions_changes_keep_unique_keys(url, db):
    publish(
        db, "CREATE TABLE t (id int PRIMARY KEY, dock text UNIQUE); INSERT INTO t VALUES (1, 'a'), (2, 'b'), (3, 'c')"
    )
    db.execute("UPDATE t SET dock = dock || '2' WHERE id < 3")
    db.execute("UPDATE t SET dock = NULL WHERE id = 2; UPDATE t SET dock = 'b2' WHERE id = 1")
    db.execute("DELETE FROM t WHERE id = 3; INSERT INTO t VALUES (0, 'c')")
    db.execute("UPDATE t SET dock = CASE id WHEN 0 THEN 'b2' ELSE 'c' END WHERE id < 2")
    assert sent(url, db) == [
        ["U t 1 a2", "U t 2 b2"],
        ["U t 2 -", "U t 1 b2"],
        ["D t 3 -", "I t 0 c"],
        ["D t 0 -", "D t 1 -", "I t 0 b2", "I t 1 c"],
    ]


def test_an_outbox_row_arrives_and_the_json_feed_shows_it_on_request(url, db):
    publish(db, "CREATE TABLE outbox (id int PRIMARY KEY, event text) WITH (keep_changes = '1 hour')")
    cursor = json.loads(one(db, "SELECT leasegrid_feed('outbox')").split("\n")[-1])["cursor"]
    db.execute("""BEGIN; INSERT INTO outbox VALUES (1, 'paid'), (3, 'kept'); DELETE FROM outbox WHERE id = 1;
        SAVEPOINT s; INSERT INTO outbox VALUES (1, 'undone'), (2, 'undone'); DELETE FROM outbox;
        ROLLBACK TO s; COMMIT""")
    assert sent(url, db) == [["I outbox 1 paid", "D outbox 1 -", "I outbox 3 kept"]]
    assert db.execute("TABLE outbox").fetchall() == [(3, "kept")]
    for transient, expected in (False, [("c", 3)]), (True, [("c", 1), ("d", 1), ("c", 3)]):
        page = one(db, "SELECT leasegrid_feed(cursor => %s, transient => %s)", cursor, transient)
        events = map(json.loads, page.split("\n")[:-1])
        assert [(own["op"], (own["after"] or own["before"])["id"]) for own in events] == expected


def test_a_slot_goes_on_from_what_was_confirmed(url, db):
    publish(db, "CREATE TABLE t (id int PRIMARY KEY)")
    db.execute("INSERT INTO t VALUES (1), (2)")
    with Stream(url, "s", "p") as stream:
        assert stream.read(db) == [["I t 1", "I t 2"]]
        assert len(set(stream.positions)) == 2
        for command in lambda: Stream(url, "s", "p"), lambda: db.execute("SELECT pg_drop_replication_slot('s')"):
            with pytest.raises(errors.ObjectInUse):
                command()
        until(lambda: one(db, "SELECT active FROM pg_replication_slots"), "the slot is not shown as active")
    db.execute("ALTER TABLE t ADD n int DEFAULT 7; UPDATE t SET n = 8 WHERE id = 2")
    between = one(db, "SELECT pg_current_wal_lsn()")
    db.execute("TRUNCATE t; INSERT INTO t VALUES (3)")
    with Stream(url, "s", "p", between) as stream:
        assert stream.read(db) == [["T t", "I t 3 7"]]
    assert sent(url, db) == [["I t 1", "I t 2"], ["U t 2 8"], ["T t", "I t 3 7"]]
    db.execute("DELETE FROM t")
    assert sent(url, db) == [["D t 3 -"]]
    with pytest.raises(errors.InvalidParameterValue, match="future"):
        Stream(url, "s", "p", "7FFFFFFF/0")


@pytest.mark.parametrize("is_connected", [False, True])
def test_a_table_is_sent_from_the_moment_that_it_joins(url, db, is_connected):
    publish(db, "CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (id int PRIMARY KEY)", "TABLE a")
    db.execute("CREATE PUBLICATION every FOR ALL TABLES; CREATE PUBLICATION none WITH (publish = '')")
    db.execute("SELECT pg_create_logical_replication_slot('other', 'pgoutput')")
    early = [Stream(url, "s", "p"), Stream(url, "other", "every, none")] if is_connected else None
    for sql in [
        "INSERT INTO b VALUES (1)",
        "ALTER PUBLICATION p ADD TABLE b; ALTER TABLE b ADD n int; INSERT INTO b VALUES (2, 2)",
        "CREATE TABLE c AS SELECT 3",
        "INSERT INTO a VALUES (4); INSERT INTO c VALUES (4)",
    ]:
        db.execute(sql)
    named, every = early or [Stream(url, "s", "p"), Stream(url, "other", "every, none")]
    with named, every:
        assert named.read(db) == [["I b 2 2"], ["I a 4"]]
        assert every.read(db) == [["I b 1"], ["I b 2 2"], ["I c 3"], ["I a 4", "I c 4"]]
        named.confirm(db)
        every.confirm(db)
    db.execute("DROP TABLE a; ALTER PUBLICATION p SET (publish = 'delete')")
    db.execute("INSERT INTO b VALUES (5); DELETE FROM b WHERE id = 1")
    assert sent(url, db) == [["D b 1 -"]]


@pytest.mark.parametrize(
    "leave",
    [
        "DROP TABLE own.t",
        "DROP SCHEMA own CASCADE",
        "ALTER PUBLICATION p DROP TABLE own.t",
        "ALTER PUBLICATION p SET TABLE idle; ALTER PUBLICATION p ADD TABLE own.t",
        "ALTER PUBLICATION p SET (publish = 'delete')",
        "DROP PUBLICATION p; CREATE PUBLICATION p",
    ],
)
def test_a_table_cannot_leave_with_unsent_changes(url, db, leave):
    tables = "CREATE SCHEMA own; CREATE TABLE own.t (id int PRIMARY KEY); CREATE TABLE idle (); CREATE TABLE quiet ()"
    publish(db, f"{tables}; CREATE TABLE foreign_to_it (); CREATE PUBLICATION q FOR TABLE foreign_to_it", "TABLE idle")
    db.execute("ALTER PUBLICATION p ADD TABLE own.t, quiet")
    for change, expected in ("INSERT INTO own.t VALUES (1)", "I t 1"), ("TRUNCATE own.t", "T t"):
        db.execute(change)
        with pytest.raises(errors.ObjectInUse, match='slot "s" has yet to deliver changes of table "t"'):
            db.execute(leave)
        assert sent(url, db) == [[expected]]
    db.execute("INSERT INTO idle DEFAULT VALUES; INSERT INTO foreign_to_it DEFAULT VALUES")
    db.execute("DROP TABLE quiet, foreign_to_it")
    assert sent(url, db) == [["I idle"]]
    db.execute(leave)
    assert sent(url, db) == []


def test_a_table_that_leaves_waits_for_a_subscriber(url, db, copy):
    tables = [f"t{number}" for number in range(3)]
    for side in db, copy:
        side.execute(";".join(f"CREATE TABLE {table} (id int PRIMARY KEY)" for table in tables))
    db.execute("CREATE PUBLICATION p FOR ALL TABLES")

    def is_dropped(table):
        # It is refused if the subscriber is away or starved.
        with suppress(errors.ObjectInUse):
            return db.execute(f"DROP TABLE {table}")

    with subscription(copy, [url], "s", "p", "WITH (copy_data = false)"):
        for table in tables:
            db.execute(f"INSERT INTO {table} VALUES (1)")
            until(partial(is_dropped, table), "the table cannot be dropped")
            assert copy.execute(f"TABLE {table}").fetchall() == [(1,)]


def test_a_commit_that_waits_for_a_slot_obeys_its_timeout(url, db):
    publish(db, "CREATE TABLE t (id int PRIMARY KEY); LISTEN migrated")
    db.execute("INSERT INTO t VALUES (1)")
    db.execute("INSERT INTO t VALUES (2)")
    with Stream(url, "s", "p"), connect(url) as other:
        until(lambda: one(db, "SELECT active FROM pg_replication_slots"), "the slot is not shown as active")
        other.execute("BEGIN; DROP TABLE t; NOTIFY migrated, 'undone'; SET LOCAL statement_timeout = '500ms'")
        with pytest.raises(errors.QueryCanceled):
            other.execute("COMMIT")
        other.execute("INSERT INTO t VALUES (3); NOTIFY migrated, 'later'")
    assert [own.payload for own in db.notifies(timeout=60, stop_after=1)] == ["later"]


def test_a_load_of_deletions_and_inserts_of_the_same_keys_are_both_sent(url, db):
    fill = "INSERT INTO t SELECT generate_series(1, {})"
    publish(db, f"CREATE TABLE t (id int PRIMARY KEY); {fill.format(320_000)}", "TABLE t WITH (publish = 'insert')")
    db.execute(f"DELETE FROM t; {fill.format(110_000)}")
    assert [len(transaction) for transaction in sent(url, db)] == [110_000]


def test_a_client_need_not_confirm_its_last_transaction(url, db):
    """Debezium without heartbeats does not."""
    tables = "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u (id int PRIMARY KEY) WITH (keep_changes = '1 hour')"
    publish(db, tables)

    def is_dropped():
        with suppress(errors.ObjectInUse):
            return db.execute("DROP TABLE t")

    with Stream(url, "s", "p") as stream:
        db.execute("INSERT INTO t VALUES (1)")
        assert stream.read(db) == [["I t 1"]]
        stream.confirm(db)
        before = confirmed(db, "s")
        db.execute("INSERT INTO t VALUES (2); TRUNCATE u")
        assert stream.read(db) == [["T u", "I t 2"]]
        until(lambda: stream.read(db) == [] and is_dropped(), "the table cannot be dropped")
    assert confirmed(db, "s") == before
    between = one(db, "SELECT pg_current_wal_lsn()")
    db.execute("INSERT INTO u VALUES (3)")
    with Stream(url, "s", "p", between) as stream:
        assert stream.read(db) == [["I u 3"]]
    assert sent(url, db) == [["T u", "I t 2"], ["I u 3"]]
    assert sent(url, db) == []


def outlasts_its_changes(db):
    """Whether the slot is safe, though its position is over five seconds old."""
    age = "pg_wal_lsn_diff(pg_current_wal_lsn(), confirmed_flush_lsn) / 4.1e9"
    return one(db, f"SELECT {age} > 6 AND wal_status = 'reserved' FROM pg_replication_slots")


def test_a_quiet_time_does_not_cost_a_connected_client_its_slot(url, db):
    publish(db, "CREATE TABLE t (id int PRIMARY KEY) WITH (keep_changes = '5 seconds')")
    with Stream(url, "s", "p") as stream:
        db.execute("INSERT INTO t VALUES (1)")
        assert stream.read(db) == [["I t 1"]]
        until(lambda: stream.read(db) == [] and outlasts_its_changes(db), "the slot is at risk")
        db.execute("ALTER TABLE t SET (keep_changes = '1 hour')")
    assert sent(url, db) == [["I t 1"]]


def test_a_client_that_adds_a_publication_gets_it_from_its_own_position(url, db):
    tables = "CREATE TABLE t () WITH (keep_changes = '5 seconds'); CREATE TABLE u (); CREATE PUBLICATION q FOR TABLE u"
    publish(db, tables, "TABLE t")
    with Stream(url, "s", "p") as stream:
        db.execute("INSERT INTO u DEFAULT VALUES")
        until(lambda: stream.read(db) == [] and outlasts_its_changes(db), "the slot is at risk")
    assert sent(url, db, "q") == [["I u"]]


def test_a_table_that_is_being_made_when_all_are_published_sends_its_rows(url, db):
    db.execute("CREATE TABLE source (id int PRIMARY KEY); INSERT INTO source VALUES (1); SELECT pg_advisory_lock(1)")
    with connect(url) as maker, ThreadPoolExecutor() as pool:
        make, pid = (
            "CREATE TABLE t AS SELECT id, pg_advisory_lock(id) IS NULL AS b FROM source",
            maker.info.backend_pid,
        )
        making = pool.submit(maker.execute, make)
        try:
            until(lambda: making.done() or one(db, "SELECT cardinality(pg_blocking_pids(%s)) > 0", pid), "nobody waits")
            publish(db, "SELECT")
        finally:
            db.execute("SELECT pg_advisory_unlock(1)")
        try:
            making.result()
        except errors.SerializationFailure:
            maker.execute(make)
    assert one(db, "SELECT id FROM t") == 1
    assert sent(url, db) == [["I t 1 f"]]


@pytest.mark.parametrize("leave", ["ALTER PUBLICATION p DROP TABLE a", "DROP TABLE a"])
@pytest.mark.parametrize("write", ["INSERT INTO a VALUES (1)", "INSERT INTO a SELECT generate_series(1, 120000)"])
def test_a_table_cannot_leave_in_a_transaction_that_has_written_to_it(url, db, write, leave):
    publish(db, "CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (id int PRIMARY KEY)", "TABLE a, b")
    with pytest.raises(errors.ObjectInUse, match="would miss this transaction's changes"):
        db.execute(f"{write}; {leave}")
    db.execute(f"INSERT INTO b VALUES (1); {leave}")
    assert sent(url, db) == [["I b 1"]]


def test_a_slot_says_when_it_has_fallen_too_far_behind(url, db):
    publish(db, "CREATE TABLE t (id int PRIMARY KEY) WITH (keep_changes = '1 second')")
    before, status = confirmed(db, "s"), "SELECT wal_status FROM pg_replication_slots"
    db.execute("TRUNCATE t")
    until(lambda: one(db, status) == "unreserved", "the slot does not age")
    # This forgets the shapes that have expired.
    until(lambda: db.execute("TRUNCATE t") and is_lost(url, db), "the slot never fails")
    until(lambda: is_lost(url, db) and one(db, status) == "lost", "the slot is not shown as lost")
    assert confirmed(db, "s") == before
    with pytest.raises(errors.ObjectInUse):
        db.execute("DROP TABLE t")


def is_lost(url, db):
    try:
        with Stream(url, "s", "p") as stream:
            assert stream.read(db)[0] == ["T t"]
    except errors.DatabaseError as error:
        assert error.sqlstate == "72000" and "has fallen too far behind" in str(error)
        return True


def test_rights_and_refusals(url, db):
    keyless = "CREATE TABLE keyless (n int, code int UNIQUE); INSERT INTO keyless VALUES (1, 1)"
    publish(db, f"CREATE TABLE t (id int PRIMARY KEY); {keyless}")
    with pytest.raises(psycopg.OperationalError, match="permission denied"):
        Stream(as_role(url, "ann"), "s", "p")
    with connect(as_role(url, "ann")) as ann:
        db.execute("GRANT CREATE ON DATABASE twin TO ann")
        for sql in [
            "SELECT pg_create_logical_replication_slot('own', 'pgoutput')",
            "SELECT pg_drop_replication_slot('s')",
            "CREATE PUBLICATION own FOR ALL TABLES",
            "CREATE PUBLICATION own FOR TABLE t",
            "DROP PUBLICATION p",
        ]:
            with pytest.raises(errors.InsufficientPrivilege):
                ann.execute(sql)
    db.execute("REVOKE CREATE ON DATABASE twin FROM ann; ALTER ROLE ann REPLICATION")
    # Debezium asks these.
    roles = """SELECT rolname, rolreplication, pg_last_wal_receive_lsn() FROM pg_roles
        WHERE pg_has_role('ann', oid, 'member')"""
    assert db.execute(roles).fetchall() == [("ann", True, None)]
    with Stream(as_role(url, "ann"), "s", "p") as stream:
        assert stream.read(db) == []
        db.execute("ALTER ROLE ann NOREPLICATION")
        db.execute("INSERT INTO t VALUES (1)")
        with pytest.raises(errors.InsufficientPrivilege):
            stream.read(db)
    for sql, state in [
        ("UPDATE keyless SET n = 2", "55000"),
        ("UPDATE keyless SET n = 2 WHERE code = 1", "55000"),
        ("INSERT INTO keyless VALUES (2, 1) ON CONFLICT (code) DO UPDATE SET n = 2", "55000"),
        ("DELETE FROM keyless", "55000"),
        ("SELECT leasegrid_feed('t')", "55000"),
        ("SELECT pg_create_logical_replication_slot('s', 'pgoutput')", "42710"),
        ("SELECT pg_create_logical_replication_slot('A b', 'pgoutput')", "42602"),
        ("SELECT pg_create_logical_replication_slot('other', 'wal2json')", "0A000"),
        ("SELECT pg_drop_replication_slot('other')", "42704"),
        ("CREATE PUBLICATION q FOR TABLE t (id)", "0A000"),
        ("CREATE PUBLICATION q FOR TABLE t WHERE (id > 0)", "0A000"),
        ("CREATE SUBSCRIPTION q CONNECTION '' PUBLICATION p", "0A000"),
    ]:
        with pytest.raises(psycopg.Error) as refusal:
            db.execute(sql)
        assert refusal.value.sqlstate == state, sql


@needs_pg_dump
def test_a_dump_has_publications_and_no_option_that_postgresql_lacks(url, db, copy):
    db.execute("""CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION every FOR ALL TABLES;
        CREATE PUBLICATION "Some" FOR TABLE t WITH (publish = 'insert'); COMMENT ON PUBLICATION "Some" IS 'few'""")
    dump = run(PG_BIN / "pg_dump", "--schema-only", "--no-owner", url)
    run(PG_BIN / "psql", "-v", "ON_ERROR_STOP=1", copy.info.dsn, input=dump)
    shown = """SELECT pubname, tablename, attnames::text, puballtables, pubinsert, pubdelete,
        obj_description(p.oid, 'pg_publication')
        FROM pg_publication p JOIN pg_publication_tables USING (pubname) ORDER BY 1"""
    assert len(expected := db.execute(shown).fetchall()) == 2 and copy.execute(shown).fetchall() == expected


def test_pg_recvlogical_reads_a_slot(url, db):
    program = PG_BIN / "pg_recvlogical", "--dbname", url, "--slot", "s"
    db.execute("CREATE TABLE t (word text PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t")
    db.execute("INSERT INTO t VALUES ('earlier')")
    run(*program, "--create-slot", "--plugin", "pgoutput")
    db.execute("INSERT INTO t VALUES ('later')")
    options = "--option", "proto_version=1", "--option", "publication_names=p", "--file", "-"
    got = run(*program, "--start", "--endpos", one(db, "SELECT pg_current_wal_lsn()"), *options, errors="replace")
    assert "later" in got and "earlier" not in got


TYPES = """CREATE TYPE mood AS ENUM ('low', 'high');
    CREATE TABLE t (id numeric(6, 2), code char(3), doc jsonb, at timestamptz, span interval, mood mood, tags text[],
        data bytea, ratio float8, twice numeric GENERATED ALWAYS AS (2 * id) STORED, PRIMARY KEY (id, code))"""
ROW = r"""INSERT INTO t VALUES ({}, 'a', 'null', '2030-01-01 10:00+02', '1 mon -2 s',
    'high', '{{"a b",NULL}}', '\x00ff', 0.1)"""


@pytest.mark.parametrize("options", ["", "WITH (binary = true)"])
def test_postgresql_gets_every_type(url, db, copy, options):
    for side in db, copy:
        side.execute(TYPES)
    db.execute(f"{ROW.format(1.5)}; {ROW.format(2)}; CREATE PUBLICATION p FOR TABLE t")
    with subscription(copy, [url], "types", "p", options):
        await_copy(db, copy, "types")
        db.execute(f"{ROW.format(3)}; UPDATE t SET doc = NULL WHERE id = 2; DELETE FROM t WHERE id = 1.5")
        await_copy(db, copy, "types")
    rows = "SELECT t::text FROM t ORDER BY id"
    assert len(expected := db.execute(rows).fetchall()) == 2 and copy.execute(rows).fetchall() == expected
    assert one(db, "SELECT count(*) FROM pg_replication_slots") == 0


BANK = """CREATE TABLE accounts (id int PRIMARY KEY, balance int, desk int UNIQUE);
    CREATE TABLE history (amount int); CREATE TABLE outbox (id bigint PRIMARY KEY)"""
# A transaction that came twice would show in the history, and one that was skipped in all three.
TRANSFER = """UPDATE accounts SET balance = balance + 2 * (id % 2) - 1, desk = 4 * {pair} + 1 - desk
    WHERE id / 2 = {pair}; INSERT INTO history VALUES ({number});
    INSERT INTO outbox VALUES ({number}); DELETE FROM outbox WHERE id = {number}"""
COUNTER = """CREATE TABLE events (id bigint);
    CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN INSERT INTO public.events VALUES (NEW.id); RETURN NEW; END';
    CREATE TRIGGER note AFTER INSERT ON outbox FOR EACH ROW EXECUTE FUNCTION note();
    ALTER TABLE outbox ENABLE ALWAYS TRIGGER note"""


def test_postgresql_follows_while_its_node_is_killed(own_cluster, copy):
    urls, stop, done = own_cluster.urls, threading.Event(), []
    source = connect(urls[-1])
    source.execute(f"{BANK}; INSERT INTO accounts SELECT g, 0, g FROM generate_series(0, 1999) g")
    source.execute("CREATE PUBLICATION p FOR ALL TABLES")
    copy.execute(f"{BANK}; {COUNTER}")

    def write(first):
        with connect(urls[-1]) as own:
            for number in range(first, 10**9, 2):
                if stop.is_set():
                    return
                with suppress(errors.OperationalError):
                    own.execute(TRANSFER.format(pair=number % 20, number=number))
                    done.append(number)

    def await_writes():
        goal = len(done) + 100
        until(lambda: len(done) > goal, "the writers have stopped")

    writers = [threading.Thread(target=write, args=[first], daemon=True) for first in (0, 1)]
    for writer in writers:
        writer.start()
    await_writes()
    with source, subscription(copy, urls, "bank", "p"):
        try:
            await_copy(source, copy, "bank")
            earlier = source.execute("TABLE history").fetchall()
            await_writes()
            own_cluster.kill(0)
            await_writes()
        finally:
            stop.set()
            for writer in writers:
                writer.join()
        await_copy(source, copy, "bank")
        for table in "accounts", "history", "outbox":
            assert sorted(copy.execute(f"TABLE {table}")) == sorted(source.execute(f"TABLE {table}")), table
        events, history = sorted(copy.execute("TABLE events")), set(source.execute("TABLE history"))
        assert len(set(events)) == len(events) and history - set(earlier) <= set(events) <= history
        assert len(history) > len(earlier) + 190


def test_the_order_and_the_outbox_outlast_two_owners(own_cluster):
    """The first successor replays the log, and the second has only what that one brought to its own."""
    alive = own_cluster.urls
    with connect(alive[0]) as db:
        publish(db, "CREATE TABLE t (id int PRIMARY KEY, dock text UNIQUE); INSERT INTO t VALUES (1, 'a'), (2, 'b')")
        db.execute("UPDATE t SET dock = NULL WHERE id = 2; UPDATE t SET dock = 'b' WHERE id = 1")
        db.execute("INSERT INTO t VALUES (3, 'c'); DELETE FROM t WHERE id = 3")
    for _ in range(2):
        with connect(alive[0]) as db:
            assert one(db, "SELECT count(*) FROM t") == 2
            [(owner, address)] = db.execute("SELECT owner, sql_addr FROM leasegrid.tablets WHERE table_name = 't'")
        own_cluster.kill(owner - 1)
        alive = [url for url in alive if address not in url]
    with connect(url := alive[0]) as db:
        assert one(db, "SELECT count(*) FROM t") == 2
        assert sent(url, db) == [["U t 2 -", "U t 1 b"], ["I t 3 c", "D t 3 -"]]
