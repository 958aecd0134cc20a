"""The change feed, through SQL and through the command."""

import json
import os
import select
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from conftest import PROGRAM
from psycopg import errors

KEPT = "WITH (keep_changes = '1 hour')"


class Feed:
    """Asks another node for each page."""

    def __init__(self, cluster, tables, snapshot=False, numbers=None):
        self.urls, self.tables, self.snapshot, self.cursor = cluster.urls, tables, snapshot, None
        self.decoder = json.JSONDecoder(parse_float=numbers, parse_int=numbers)

    def page(self):
        self.urls.append(self.urls.pop(0))
        with psycopg.connect(self.urls[0], autocommit=True) as db:
            call = "SELECT leasegrid_feed(%s, cursor => %s, snapshot => %s)"
            [text] = db.execute(call, [self.tables, self.cursor, self.snapshot]).fetchone()
        *events, self.mark = map(self.decoder.decode, text.split("\n"))
        self.cursor = self.mark["cursor"]
        return events

    def read(self):
        events = self.page()
        while not self.mark["caught_up"]:
            events += self.page()
        return events


def started(cluster, tables):
    feed = Feed(cluster, tables)
    feed.read()
    return feed


def brief(events):
    def describe(event):
        if "definition" in event:
            return [column["name"] for column in event["definition"]["columns"]]
        return event["op"], event["after"] or event["before"]

    return list(map(describe, events))


def wait_until(condition):
    deadline = time.monotonic() + 200
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.1)


def test_changes_follow_the_snapshot_in_the_order_of_their_commits(cluster, db):
    db.execute(f"CREATE TABLE fed (id int, part text, doc json, PRIMARY KEY (id, part)) {KEPT}")
    db.execute(f'CREATE TABLE "Fed, too" (n int) {KEPT}')
    db.execute("INSERT INTO fed VALUES (1, 'a\"\n', '{\"a\":\n[1]}')")
    feed = Feed(cluster, 'fed, "Fed, too"', snapshot=True)
    first = {"id": 1, "part": 'a"\n'}
    assert brief(feed.read()) == [["id", "part", "doc"], ["n", "leasegrid_rowid"], ("r", first | {"doc": {"a": [1]}})]
    with db.transaction():
        db.execute("INSERT INTO fed VALUES (2, 'b'), (3, 'gone'); DELETE FROM fed WHERE id = 3")
        db.execute('INSERT INTO "Fed, too" VALUES (5)')
        db.execute("UPDATE fed SET doc = '7'")
    with db.transaction(force_rollback=True):
        db.execute("DELETE FROM fed")
    db.execute("UPDATE fed SET id = 4 WHERE id = 2")
    events = feed.read()
    events[2]["after"].pop("leasegrid_rowid")
    assert brief(events) == [
        ("u", first | {"doc": 7}),
        ("c", {"id": 2, "part": "b", "doc": 7}),
        ("c", {"n": 5}),
        ("d", {"id": 2, "part": "b"}),
        ("c", {"id": 4, "part": "b", "doc": 7}),
    ]
    commits = [int(event["source"]["commit"]) for event in events]
    assert commits[0] == commits[2] < commits[3] == commits[4] <= int(feed.mark["resolved"])
    assert events[2]["source"]["table"] == "Fed, too"
    assert feed.read() == []
    db.execute('DROP TABLE fed, "Fed, too"')


def test_values_are_as_to_json_gives_them(cluster, db):
    values = r"""'é'::text a, E'\\'::text b, E'\t'::varchar c, 'x'::char(3) d, -5::int2 e, 9007199254740993 f,
        1.50 g, 'NaN'::float8 h, now() i, '\x00'::bytea j, ARRAY[1, NULL] k, NULL::int l, repeat('ab', 99) m"""
    db.execute(f"CREATE TABLE motley {KEPT} AS SELECT {values}")
    [expected] = db.execute("SELECT to_json(motley) FROM motley").fetchone()
    [_, event] = Feed(cluster, "motley", snapshot=True).read()
    del event["after"]["leasegrid_rowid"]
    assert event["after"] == expected
    db.execute("DROP TABLE motley")


def test_a_null_of_json_differs_from_that_of_sql(cluster, db):
    db.execute(f"CREATE TABLE nulls (id int PRIMARY KEY, j json, b jsonb, many jsonb[]) {KEPT}")
    db.execute("""INSERT INTO nulls VALUES (1, NULL, NULL, '{NULL}'), (2, ' null', 'null', '{NULL,"null"}'),
        (3, '"null"', '[null]', NULL)""")
    texts = {"j": " null", "b": "null", "many": '{NULL,"null"}'}
    assert [row.get("as_text") for row in Feed(cluster, "nulls", snapshot=True).read()[1:]] == [None, texts, None]
    db.execute("ALTER TABLE nulls ADD late jsonb DEFAULT 'null'")
    definition, first, *_ = Feed(cluster, "nulls", snapshot=True).read()
    assert [own.get("missing_as_text") for own in definition["definition"]["columns"]] == [None] * 4 + ["null"]
    assert first["as_text"] == {"late": "null"}
    db.execute("DROP TABLE nulls")


@pytest.mark.parametrize(
    ("left", "kept"),
    [('{}\n{"op":"' + "x" * 100_000, "{}\n"), ('{"a":1', ""), ("{}\n{}", "{}\n{}\n"), ("note", "note\n")],
    ids=["long half", "only a half", "whole", "other text"],
)
def test_the_command_begins_on_a_line_of_its_own(cluster, db, tmp_path, left, kept):
    db.execute(f"CREATE TABLE appended (id int PRIMARY KEY) {KEPT}")
    (path := tmp_path / "lines").write_text(left)
    with path.open("a") as output:
        subprocess.run([PROGRAM, "feed", "appended", "--once", "--dir", cluster.dir], stdout=output, check=True)
    assert path.read_text().startswith(kept + '{"definition"')
    db.execute("DROP TABLE appended")


def test_a_key_has_one_spelling_from_its_insert_to_its_deletion(cluster, db):
    columns = "a interval, b numeric, c numeric(6, 2), d float8, e char(3), f numeric[], g interval"
    db.execute(f"CREATE TABLE spelt ({columns}, PRIMARY KEY (a, b, c, d, e, f, g)) {KEPT}")
    longest = "2147483647 months 45 days"
    db.execute(f"INSERT INTO spelt VALUES ('45 days', 1.50, 3, '-0', 'x', '{{1.0}}', '{longest}')")
    feed = Feed(cluster, "spelt", snapshot=True, numbers=str)
    [_, first] = feed.read()
    db.execute("UPDATE spelt SET a = '1080 hours', b = 1.5, d = 0")
    db.execute("DELETE FROM spelt")
    db.execute(f"INSERT INTO spelt VALUES ('1 mon 15 days', 1.5, 3, 0, 'x ', '{{1}}', '{longest}')")
    updated, deleted, again = feed.read()
    key = {"a": "1 mon 15 days", "b": "1.5", "c": "3.00", "d": "0", "e": "x  ", "f": ["1"]}
    key["g"] = "178956970 years 7 mons 45 days"
    assert [first["after"], updated["after"], deleted["before"], again["after"]] == 4 * [key]
    assert first["as_stored"] == {"a": "45 days", "b": "1.50", "d": "-0", "f": ["1.0"]}
    assert updated["as_stored"] == {"a": "1080:00:00", "f": ["1.0"]}
    assert "as_stored" not in again
    db.execute("DROP TABLE spelt")


def test_a_late_reader_sees_each_change_as_the_table_was_then(cluster, db):
    db.execute(f"CREATE TYPE fed_mood AS ENUM ('sad'); CREATE TABLE shifty (id int PRIMARY KEY, a fed_mood) {KEPT}")
    feed = started(cluster, "shifty")
    for statement in [
        "INSERT INTO shifty VALUES (1, 'sad')",
        "ALTER TYPE fed_mood RENAME VALUE 'sad' TO 'glad'",
        "CREATE INDEX ON shifty (a)",
        "ALTER TABLE shifty ADD COLUMN b int DEFAULT 7; INSERT INTO shifty VALUES (2, 'glad')",
        "ALTER TABLE shifty DROP COLUMN a",
        "ALTER TABLE shifty ALTER COLUMN b TYPE text USING b + id",
        "INSERT INTO shifty VALUES (3); TRUNCATE shifty; INSERT INTO shifty VALUES (4, 'x')",
        "ALTER TABLE shifty RENAME TO shifted",
        "DELETE FROM shifted",
    ]:
        db.execute(statement)
    events = feed.read()
    assert brief(events) == [
        ("c", {"id": 1, "a": "sad"}),
        ["id", "a"],
        ["id", "a", "b"],
        ("c", {"id": 2, "a": "glad", "b": 7}),
        ["id", "b"],
        ("t", None),
        ["id", "b"],
        ("c", {"id": 1, "b": "8"}),
        ("c", {"id": 2, "b": "9"}),
        ("t", None),
        ("c", {"id": 4, "b": "x"}),
        ["id", "b"],
        ("d", {"id": 4}),
    ]
    assert events[1]["definition"]["columns"][1]["labels"] == ["glad"]
    assert events[2]["definition"]["columns"][2] == {"id": 2, "name": "b", "type": "integer", "missing": 7}
    assert len({event["source"]["commit"] for event in events[5:9]}) == 1
    assert [event["source"]["table"] for event in events[-3:]] == ["shifty", "shifted", "shifted"]
    db.execute("DROP TABLE shifted; DROP TYPE fed_mood")
    with pytest.raises(errors.UndefinedTable):
        feed.page()


def test_nothing_is_resolved_inside_a_snapshot_or_a_large_transaction(cluster, db):
    db.execute(f"CREATE TABLE bulky (id int PRIMARY KEY, pad text) {KEPT}")
    db.execute("INSERT INTO bulky SELECT g, repeat('a', 1000) FROM generate_series(1, 4000) g")
    feed = Feed(cluster, "bulky", snapshot=True)
    events = feed.page()[1:]
    assert "resolved" not in feed.mark
    db.execute("UPDATE bulky SET pad = repeat('b', 1000)")
    db.execute("TRUNCATE bulky")
    while not feed.mark["caught_up"]:
        events += feed.page()
        assert "resolved" not in feed.mark or len(events) in (4000, 8000, 8001)
    rows = [(op, {"id": n, "pad": letter * 1000}) for op, letter in ["ra", "ub"] for n in range(1, 4001)]
    assert brief(events) == [*rows, ("t", None)]
    db.execute("DROP TABLE bulky")


def test_updates_of_a_hot_row_each_have_their_event(cluster, db):
    db.execute(f"CREATE TABLE tally (id int PRIMARY KEY, n int) {KEPT}; INSERT INTO tally VALUES (1, 0)")
    feed = started(cluster, "tally")

    def count(url):
        with psycopg.connect(url, autocommit=True) as own:
            for _ in range(25):
                own.execute("UPDATE tally SET n = n + 1 WHERE id = 1")

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(count, feed.urls))
    assert [event["after"]["n"] for event in feed.read()] == list(range(1, 25 * len(feed.urls) + 1))
    db.execute("DROP TABLE tally")


def test_bad_calls_are_refused(cluster, db, url):
    db.execute(f"CREATE TABLE private (id int PRIMARY KEY) {KEPT}; CREATE TABLE unfed (id int)")
    db.execute("CREATE ROLE follower LOGIN PASSWORD 'follower'")
    cursor, resume = started(cluster, "private").cursor, "SELECT leasegrid_feed(cursor => %s)"
    with psycopg.connect(url, user="follower", password="follower", autocommit=True) as other:
        with pytest.raises(errors.InsufficientPrivilege):
            other.execute("SELECT leasegrid_feed('private')")
        db.execute("GRANT SELECT ON private TO follower")
        cursor = json.loads(other.execute(resume, [cursor]).fetchone()[0])["cursor"]
        db.execute("REVOKE SELECT ON private FROM follower")
        with pytest.raises(errors.InsufficientPrivilege):
            other.execute(resume, [cursor])
    for error, statement in [
        (errors.ObjectNotInPrerequisiteState, "SELECT leasegrid_feed('unfed')"),
        (errors.UndefinedTable, "SELECT leasegrid_feed('nothing')"),
        (errors.InvalidParameterValue, "SELECT leasegrid_feed()"),
        (errors.InvalidParameterValue, f"SELECT leasegrid_feed('unfed', '{cursor}')"),
        (errors.InvalidParameterValue, f"SELECT leasegrid_feed('private', '{cursor[:-3]}')"),
        (errors.InvalidParameterValue, "ALTER TABLE unfed SET (keep_changes = '-1 hour')"),
        (errors.InvalidParameterValue, "ALTER TABLE unfed SET (keep_changes)"),
    ]:
        with pytest.raises(error):
            db.execute(statement)
    db.execute("ALTER TABLE private RESET (keep_changes)")
    db.execute("INSERT INTO private VALUES (1)")
    db.execute("ALTER TABLE private SET (keep_changes = '2 hours')")
    with pytest.raises(psycopg.Error, match="no longer kept"):
        db.execute(resume, [cursor])
    options = db.execute("SELECT reloptions FROM pg_class WHERE relname = 'private'").fetchone()
    assert options == (["keep_changes=7200s"],)
    db.execute("DROP TABLE private, unfed; DROP ROLE follower")


def test_a_reader_that_stays_connected_does_not_pass_a_reset(db):
    # The tablets hear of a reset a moment after its commit, so each try is a race.
    for _ in range(5):
        db.execute(f"CREATE TABLE unkept (id int PRIMARY KEY) {KEPT}")
        [page] = db.execute("SELECT leasegrid_feed('unkept')").fetchone()
        cursor = json.loads(page.split("\n")[-1])["cursor"]
        reset = "BEGIN; ALTER TABLE unkept RESET (keep_changes); ALTER TABLE unkept ADD n int; COMMIT"
        with pytest.raises(psycopg.Error, match="no longer kept"):
            db.execute(f"{reset}; SELECT leasegrid_feed(cursor => '{cursor}')")
        db.execute("DROP TABLE unkept")


def test_a_feed_belongs_to_its_database(db, url):
    db.execute("CREATE DATABASE fed_apart")
    with psycopg.connect(url, dbname="fed_apart", autocommit=True) as other:
        other.execute(f"CREATE TABLE apart (id int PRIMARY KEY) {KEPT}")
        [page] = other.execute("SELECT leasegrid_feed('apart')").fetchone()
    definition, mark = map(json.loads, page.split("\n"))
    with pytest.raises(errors.UndefinedTable, match="another database"):
        db.execute("SELECT leasegrid_feed(cursor => %s)", [mark["cursor"]])
    assert definition["source"]["db"] == "fed_apart"
    db.execute("DROP DATABASE fed_apart WITH (FORCE)")


def test_changes_expire_and_a_reader_that_is_too_late_fails(shrunk_cluster):
    with psycopg.connect(shrunk_cluster.urls[0], autocommit=True) as db:
        db.execute(f"CREATE TABLE brief (id int PRIMARY KEY) {KEPT}")
        cursor = started(shrunk_cluster, "brief").cursor
        db.execute("INSERT INTO brief VALUES (1)")
        db.execute("ALTER TABLE brief SET (keep_changes = '1 second')")

        def is_too_late():
            try:
                assert '"op":"c"' in db.execute("SELECT leasegrid_feed(cursor => %s)", [cursor]).fetchone()[0]
            except psycopg.Error as error:
                assert error.sqlstate == "72000" and "keep_changes" in error.diag.message_detail
                return True

        wait_until(is_too_late)
        tablets = "SELECT sum(tablets) FROM leasegrid.nodes"
        before = db.execute(tablets).fetchone()
        db.execute("TRUNCATE brief")
        wait_until(lambda: db.execute(tablets).fetchone() == before)


def test_the_command_goes_on_from_its_cursor_file(cluster, db, tmp_path):
    def follow():
        printed = cluster.command("feed", "printed", "--snapshot", "--once", "--cursor-file", tmp_path / "cursor")
        return brief(line for line in map(json.loads, printed.splitlines()) if "op" in line)

    db.execute("CREATE TABLE printed (id int PRIMARY KEY); INSERT INTO printed VALUES (1)")
    refused = subprocess.run([PROGRAM, "feed", "printed", "--dir", cluster.dir], capture_output=True, text=True)
    assert refused.returncode == 1 and "SET (keep_changes" in refused.stderr
    db.execute("ALTER TABLE printed SET (keep_changes = '1 hour')")
    assert follow() == [("r", {"id": 1})]
    db.execute("INSERT INTO printed VALUES (2)")
    assert follow() == [("c", {"id": 2})]
    db.execute("DROP TABLE printed")


@pytest.mark.parametrize("channel", [os.pipe, lambda: [end.detach() for end in socket.socketpair()]])
def test_the_cursor_file_does_not_pass_lines_that_nobody_has_read(cluster, db, tmp_path, channel):
    db.execute(f"CREATE TABLE piped (id int PRIMARY KEY) {KEPT}; INSERT INTO piped VALUES (1)")
    command = "feed", "piped", "--snapshot", "--once", "--cursor-file", tmp_path / "cursor"
    reader, writer = channel()
    with subprocess.Popen([PROGRAM, *command, "--dir", cluster.dir], stdout=writer):
        os.close(writer)
        select.select([reader], [], [])
        os.close(reader)
    lines = map(json.loads, cluster.command(*command).splitlines())
    db.execute("DROP TABLE piped")
    assert brief(line for line in lines if "op" in line) == [("r", {"id": 1})]
