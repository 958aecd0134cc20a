"""Which parts of its own statement `set_config` governs, here and in PostgreSQL."""

import psycopg
import pytest

TOKYO = "set_config('timezone', 'Asia/Tokyo', true)"
HOUR = "to_char(to_timestamp(n), 'HH24')"
EAST = "set_config('timezone', 'Etc/GMT-2', true)"
BY_ROW = "set_config('timezone', 'Etc/GMT-' || n, true)"
LATEST = f"(SELECT max({HOUR}) FROM cfg)"
MARK = "set_config('app.n', '2', true)"
MARKED = "(SELECT s FROM cfg WHERE n = current_setting('app.n')::int)"


def rows(url, sql):
    with psycopg.connect(url, autocommit=True) as db:
        db.execute("""DROP TABLE IF EXISTS cfg; CREATE TABLE cfg (n int PRIMARY KEY, s text, at timestamp);
            INSERT INTO cfg VALUES (1, 'b'), (2, 'a'); SET app.n = '1'""")
        return sorted(db.execute(sql).fetchall(), key=repr)


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT {TOKYO} || (SELECT {HOUR} FROM cfg WHERE n = 2) FROM cfg WHERE n = 1",
        f"SELECT {TOKYO}, (SELECT {HOUR} FROM cfg WHERE n = 2)",
        f"SELECT n, {HOUR}, {TOKYO}, (SELECT {HOUR} FROM cfg o WHERE o.n = cfg.n), {HOUR} FROM cfg",
        f"SELECT {LATEST}, {TOKYO}, (SELECT min({HOUR}) FROM cfg)",
        f"SELECT {TOKYO}, ARRAY(SELECT {HOUR} FROM cfg), {EAST}, '02' IN (SELECT {HOUR} FROM cfg)",
        f"SELECT {MARK}, {MARKED}",
        f"SELECT {MARK}, (SELECT current_setting('app.n'))",
        f"SELECT {MARK}, EXISTS {MARKED}, coalesce(NULL, {MARKED}), CASE WHEN n = 1 THEN {MARKED} END FROM cfg",
        f"SELECT set_config('app.n', (SELECT max(n)::text FROM cfg), true), {MARKED}",
        f"SELECT set_config('app.n', max(n)::text, true), {MARKED} FROM cfg",
        f"SELECT CASE WHEN n > 5 THEN {TOKYO} END, {LATEST} FROM cfg",
        f"SELECT {TOKYO}, {LATEST} FROM cfg WHERE n > 5",
        f"SELECT {BY_ROW}, (SELECT to_timestamp(0) + interval '0')::text FROM cfg",
        f"WITH w AS (SELECT {HOUR} h FROM cfg) SELECT {TOKYO}, (SELECT max(h) FROM w)",
        f"WITH w AS MATERIALIZED (SELECT {HOUR} h FROM cfg) SELECT {TOKYO}, (SELECT max(h) FROM w)",
        f"SELECT * FROM (SELECT {TOKYO}, {LATEST}) x, cfg",
        f"SELECT {TOKYO}, x.h, {LATEST} FROM cfg, LATERAL (SELECT max(o.n) h FROM cfg o WHERE o.n <= cfg.n) x",
        f"SELECT {TOKYO}, {LATEST} FROM cfg WHERE n IN (SELECT n FROM cfg)",
        f"SELECT {TOKYO}, {LATEST} FROM cfg ORDER BY n DESC",
        f"SELECT {MARK}, {MARKED} FROM cfg WHERE s <> '' ORDER BY n",
        f"SELECT {TOKYO}, {LATEST} FROM cfg ORDER BY s",
        f"INSERT INTO cfg VALUES (3, {TOKYO} || {LATEST}) RETURNING s",
        f"INSERT INTO cfg SELECT n + 2, {TOKYO} || {LATEST} FROM cfg RETURNING s",
    ],
)
def test_a_subquery_sees_a_set_config_before_it(url, postgres_url, sql):
    assert rows(url, sql) == rows(postgres_url, sql)


# The session cannot run the call before the subquery in these.
LATE_CALLS = [
    "SELECT {} || {} FROM cfg LIMIT 1",
    "SELECT {}, {} FROM cfg ORDER BY n LIMIT 1",
    "SELECT {}, {} FROM cfg WHERE n = 1 FOR UPDATE",
    "SELECT {}, {}, count(*) OVER () FROM cfg",
    "SELECT CASE WHEN n > 0 THEN {} END, {} FROM cfg",
    "SELECT {}, (SELECT {} FROM cfg WHERE n = 1 FOR UPDATE)",
    "UPDATE cfg SET s = {} || {} WHERE n = 1 RETURNING s",
    "INSERT INTO cfg SELECT 3, {} || {} FROM cfg LIMIT 1 RETURNING s",
]


@pytest.mark.parametrize("form", LATE_CALLS)
@pytest.mark.parametrize(("call", "subquery"), [(TOKYO, LATEST), (MARK, MARKED)])
def test_a_subquery_that_would_miss_a_set_config_is_refused(url, form, call, subquery):
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        rows(url, form.format(call, subquery))


OWN_MARK = "set_config('app.n', n::text, true)"


@pytest.mark.parametrize("call", [OWN_MARK, f"upper({OWN_MARK})", f"CASE WHEN n = 2 THEN {MARK} END"])
def test_so_is_one_in_returning_that_would_see_another_row_s(url, call):
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        rows(url, f"UPDATE cfg SET at = NULL RETURNING {call}, {MARKED}")


OWN_MARKED = "(SELECT current_setting('app.n') FROM cfg o WHERE o.n = cfg.n)"


@pytest.mark.parametrize(
    "sql",
    [
        f"UPDATE cfg SET at = NULL WHERE n = 1 RETURNING {MARKED}, {MARK}",
        f"DELETE FROM cfg RETURNING {LATEST} || {TOKYO}",
        f"INSERT INTO cfg VALUES (3) RETURNING {MARKED}, {OWN_MARK}",
        f"UPDATE cfg SET s = {OWN_MARK} RETURNING {OWN_MARKED}",
        f"INSERT INTO cfg SELECT n + 2, {OWN_MARK} FROM cfg RETURNING {MARKED}",
        f"INSERT INTO cfg VALUES (3, ''), (4, {MARK}) RETURNING {MARKED}",
        f"INSERT INTO cfg VALUES (1), (2) ON CONFLICT (n) DO UPDATE SET s = {MARK} RETURNING {MARKED}",
        f"SELECT {OWN_MARKED}, {MARK} FROM cfg",
        f"UPDATE cfg SET s = {OWN_MARKED} RETURNING {MARK}",
    ],
)
def test_so_is_one_that_would_see_a_call_too_early_or_miss_an_earlier_row_s(url, sql):
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        rows(url, sql)


@pytest.mark.parametrize(
    "sql",
    [
        f"UPDATE cfg SET s = NULL RETURNING {LATEST}, {MARK} || {MARKED}",
        f"UPDATE cfg SET s = {MARK} RETURNING {OWN_MARKED}",
        f"UPDATE cfg SET s = {OWN_MARK} RETURNING s, {LATEST}",
        f"INSERT INTO cfg VALUES (3, {MARK}) RETURNING {MARKED}",
        f"UPDATE cfg SET at = NULL WHERE n = 2 RETURNING upper({OWN_MARK}), {MARKED}",
        f"UPDATE cfg SET at = NULL RETURNING {MARK}, {MARKED}",
        f"UPDATE cfg SET at = NULL RETURNING {OWN_MARK}, current_setting('app.n'), {LATEST}",
        f"UPDATE cfg SET at = NULL RETURNING {OWN_MARK}, {TOKYO}, {LATEST}",
    ],
)
def test_returning_is_answered_if_its_subquery_sees_the_right_setting(url, postgres_url, sql):
    assert rows(url, sql) == rows(postgres_url, sql)


@pytest.mark.parametrize("form", LATE_CALLS)
@pytest.mark.parametrize(
    ("first", "second"),
    [
        (MARK, LATEST),
        (TOKYO, MARKED),
        (TOKYO, "(SELECT max(s) FROM cfg)"),
        (TOKYO, "(SELECT max(at + interval '1 day')::date::text FROM cfg)"),
        (TOKYO, "(SELECT count(*)::text FROM cfg WHERE now() > '2020-01-01')"),
        ("set_config('app.m', '2', true)", MARKED),
        ("set_config('app.n', '1', true)", MARKED),
        ("set_config('timezone', 'UTC', true)", LATEST),
        (f"CASE WHEN now() IS NULL THEN {TOKYO} ELSE '' END", LATEST),
        (f"set_config('app.n', {MARKED}, true)", "'x'::text"),
    ],
)
def test_a_set_config_that_changes_nothing_for_a_subquery_is_not(url, postgres_url, form, first, second):
    sql = form.format(first, second)
    assert rows(url, sql) == rows(postgres_url, sql)


@pytest.mark.parametrize(
    "sql",
    [
        f"INSERT INTO cfg VALUES (3, {TOKYO}, to_timestamp(0)), (4, {TOKYO}, to_timestamp(0)) RETURNING at",
        f"INSERT INTO cfg VALUES (3, {TOKYO}, to_timestamp(0)) RETURNING at",
        f"INSERT INTO cfg VALUES (3, '', to_timestamp(0)), (4, {TOKYO}, NULL), (5, '', to_timestamp(0)) RETURNING at",
        f"INSERT INTO cfg SELECT n + 2, {BY_ROW}, to_timestamp(0) FROM cfg RETURNING at",
        f"INSERT INTO cfg SELECT n + 2, {BY_ROW}, timestamptz '2020-01-01 0:0+0' FROM cfg RETURNING at",
        f"WITH z AS MATERIALIZED (SELECT {TOKYO} t) INSERT INTO cfg SELECT 3, t, to_timestamp(0) FROM z RETURNING at",
        f"INSERT INTO cfg VALUES (3, '', to_timestamp(0)), (4, '', to_timestamp(0)) RETURNING at, {TOKYO}",
        f"INSERT INTO cfg VALUES (1, {TOKYO}, to_timestamp(0)) "
        "ON CONFLICT (n) DO UPDATE SET at = excluded.at RETURNING at",
        "INSERT INTO cfg VALUES (3, set_config('datestyle', 'ISO, DMY', true), '13/02/2020'::text::date) RETURNING at",
    ],
)
def test_an_insert_casts_by_its_set_config(url, postgres_url, sql):
    assert rows(url, sql) == rows(postgres_url, sql)
