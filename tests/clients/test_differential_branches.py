"""Every pairing of some subqueries with the places where they can stand, here and in PostgreSQL.

generated/topics/branches.py makes up more.
"""

import psycopg
import pytest
from generated.topics.branches import HARMLESS, IN_ORDER, ORDERED, TABLES, error_kind


def outcome(connection, statement):
    try:
        with connection.transaction(force_rollback=True):
            cursor = connection.execute(statement.encode())
            rows = sorted(cursor.fetchall(), key=repr) if cursor.description else cursor.rowcount
            return rows, connection.execute("SELECT * FROM br_t ORDER BY id").fetchall()
    except psycopg.Error as error:
        return error_kind(error.sqlstate)


@pytest.mark.parametrize("workers", ["DEFAULT", "3"])
def test_subqueries_keep_the_order_of_rows(db, postgres_url, workers):
    queries = {form.format(x=x, rows=rows) for form in IN_ORDER for x in HARMLESS for rows in ORDERED}
    with psycopg.connect(postgres_url, autocommit=True) as postgres:
        for connection in db, postgres:
            connection.execute(TABLES.format(rows=90))
        db.execute(f"SET leasegrid.workers = {workers}")
        differing = [q for q in sorted(queries) if db.execute(q).fetchall() != postgres.execute(q).fetchall()]
        assert not differing, "\n".join(differing)
        db.execute("DROP TABLE br_t, br_u")


AROUND_DEFAULTS = [
    "SELECT t.id, (SELECT w.s FROM br_u w WHERE w.id = {x}) FROM br_t t",
    "SELECT t.id, (SELECT count(*) FROM br_u w WHERE w.t < {x}) FROM br_t t",
    "SELECT t.id, (SELECT {x} FROM br_u w WHERE w.t = t.id ORDER BY w.id LIMIT 1) FROM br_t t",
    "SELECT t.id, CASE WHEN t.n > 0 THEN (SELECT w.s FROM br_u w WHERE w.id = {x}) END FROM br_t t",
    "SELECT t.id FROM br_t t WHERE NOT EXISTS (SELECT FROM br_u w WHERE w.id = 9 * {x})",
    "SELECT t.id, t.n IN (SELECT w.t FROM br_u w WHERE w.id = {x}) FROM br_t t",
    "SELECT t.id, l.* FROM br_t t LEFT JOIN LATERAL (SELECT {x} FROM br_u w WHERE w.t = t.id) l ON true",
    "SELECT t.id, l.* FROM br_t t, LATERAL (SELECT {x} UNION ALL SELECT w.t FROM br_u w WHERE w.id = {x}) l",
    "SELECT ARRAY(SELECT (SELECT w.s FROM br_u w WHERE w.id = {x}) FROM (SELECT * FROM br_t ORDER BY -id) t)",
    "SELECT t.id, w.id FROM br_t t JOIN br_u w ON w.t = t.id WHERE t.n = 1 OR t.v = {x}",
    "SELECT t.id, w.id, {x} FROM br_t t LEFT JOIN br_u w ON w.t = t.id WHERE t.n = 1 OR w.id > {x}",
    "SELECT t.id FROM br_t t JOIN br_u w ON w.t = t.id WHERE t.id < 0 AND {x} > 1 OR t.id > 99 AND {x} > 2",
    "UPDATE br_t t SET v = {x} FROM br_u w WHERE w.id = t.id",
    "UPDATE br_t t SET v = (SELECT w.t FROM br_u w WHERE w.id = {x})",
]
DEFAULTS = [
    "coalesce(t.v, (SELECT min(id) FROM br_u))",
    "coalesce(t.v, (SELECT s::int FROM br_u WHERE id = 2))",
    "coalesce(t.v, (SELECT id FROM br_u WHERE id < 0), (SELECT max(id) - 1 FROM br_u))",
    "coalesce(t.v, (SELECT id FROM br_u))",
    "coalesce(t.n, (SELECT max(s::int) FROM br_u))",
    "CASE WHEN t.n > 1 THEN (7 IN (SELECT nullif(t, 4) FROM br_u))::int ELSE t.id END",
]


def test_defaults_within_subqueries(db, postgres_url):
    with psycopg.connect(postgres_url, autocommit=True) as postgres:
        for connection in db, postgres:
            connection.execute(TABLES.format(rows=90))
        for statement in (form.format(x=x) for form in AROUND_DEFAULTS for x in DEFAULTS):
            assert outcome(db, statement) == outcome(postgres, statement), statement
        db.execute("DROP TABLE br_t, br_u")


# Over this many rows a subquery is rehearsed. Only the rows of br_u past 1,490 make one fail.
MANY_ROWS = """
    DROP TABLE IF EXISTS br_t, br_u;
    CREATE TABLE br_t (id int PRIMARY KEY, n int, v int);
    CREATE TABLE br_u (id int PRIMARY KEY, t int, s text);
    INSERT INTO br_t SELECT g, g % 4, nullif(g % 50, 0) FROM generate_series(1, 1200) g;
    INSERT INTO br_u SELECT g, nullif(g / 2, 7), CASE WHEN g > 1490 THEN 'x' ELSE g::text END
        FROM generate_series(1, 1500) g;
"""
JOINED_LISTS = [
    "t.id IN (SELECT t FROM br_u WHERE id + 1 > 900)",
    "t.id NOT IN (SELECT t * 3 FROM br_u)",
    "t.v NOT IN (SELECT t * 3 FROM br_u WHERE t > 0)",
    "t.v NOT IN (SELECT t * 3 FROM br_u WHERE t + 1 < 0)",
    "t.v + 1 IN (SELECT s::int FROM br_u WHERE id < 20)",
    "t.id::text IN (SELECT lower(s) FROM br_u WHERE id % 3 = 0)",
    "t.id IN (SELECT id / 3.0 FROM br_u)",
    "t.id IN (SELECT max(id) - 1000 FROM br_u)",
    "t.id IN (SELECT t + 1 FROM br_u GROUP BY t HAVING avg(id) > 700)",
    "t.id IN (SELECT t + 1 FROM br_u ORDER BY -id LIMIT 90)",
    "t.id IN (SELECT DISTINCT ON (t) id + 1 FROM br_u ORDER BY t, id)",
    "t.id IN (SELECT id + 1 FROM br_u WHERE id < 9 UNION SELECT unnest(ARRAY[70, 71, NULL]))",
    "t.id IN (SELECT a.id + b.id FROM br_u a JOIN br_u b ON b.id = a.t)",
    "t.id IN (SELECT id FROM br_u WHERE t = 1 OR id IN (SELECT id * 5 FROM br_t))",
    "(t.v, t.n) IN (SELECT t, id % 4 FROM br_u WHERE id < 20)",
    "(t.v, t.n) NOT IN (SELECT t, id % 4 FROM br_u WHERE id < 20)",
    "EXISTS (SELECT FROM br_u u WHERE u.t = t.id AND u.id <> t.v AND u.id % 3 = 0)",
    "EXISTS (SELECT FROM br_u u WHERE u.id = t.v AND u.t <> t.n AND u.id % 3 = 0)",
    "t.id > ALL (SELECT id * 90 FROM br_u WHERE id < 9)",
    "EXISTS (SELECT FROM br_u u WHERE u.t = t.id AND u.id % 3 = 0)",
    "NOT EXISTS (SELECT FROM br_u u WHERE u.t + 1 = t.v * 20)",
    "EXISTS (SELECT FROM br_u WHERE id + 1 = 77)",
    "t.v = (SELECT u.t + 1 FROM br_u u WHERE u.id = t.id)",
    "t.v = (SELECT u.id + 1 FROM br_u u WHERE u.t = t.id)",
    "t.id < (SELECT max(id) - 1400 FROM br_u)",
]
# The first fail on some row, but for the average, which is computed only after its join.
GUARDED_LISTS = [
    "t.id IN (SELECT s::int FROM br_u)",
    "t.id NOT IN (SELECT id FROM br_u WHERE s::int > 5)",
    "12 / t.n IN (SELECT id + 1 FROM br_u)",
    "t.v > (SELECT avg(u.id) FROM br_u u WHERE u.t = t.id)",
    "t.v < (SELECT sum(u.s::int) FROM br_u u WHERE u.t = t.id)",
    "t.v < (SELECT max(s::int) FROM br_u)",
    # These could pair many rows with many.
    "(t.v, t.n) IN (SELECT t, id % 4 FROM br_u WHERE id < 40)",
    "(t.v, t.n) NOT IN (SELECT t, id % 4 FROM br_u WHERE id < 40)",
    "EXISTS (SELECT FROM br_u u WHERE u.t = t.v AND u.id > t.id AND u.id % 3 = 0)",
    "t.id IN (SELECT a.id + b.id FROM br_u a JOIN br_u b ON b.t = a.t)",
]
AROUND_LISTS = [
    "SELECT t.id FROM br_t t WHERE t.n = 0 OR {x}",
    "SELECT t.id, t.id > 0 OR {x}, CASE WHEN t.n > 0 AND t.id < 700 THEN {x} END FROM br_t t",
    "SELECT count(*) FILTER (WHERE t.n = 0 OR {x} OR t.id IN (SELECT id * 7 FROM br_u)) FROM br_t t",
    "SELECT t.id, w.id FROM br_u w JOIN br_t t ON w.t = t.id WHERE t.n = 0 OR {x}",
    "SELECT t.id, w.id FROM br_t t LEFT JOIN br_u w ON w.t = t.id WHERE t.n = 0 OR {x}",
    "SELECT t.id, w.id FROM br_u w LEFT JOIN br_t t ON w.id = t.id WHERE t.n = 0 OR ({x}) IS NOT FALSE",
    "SELECT t.id, w.id FROM br_u w LEFT JOIN br_t t ON w.id = t.id AND (t.n = 0 OR {x})",
    "SELECT t.id FROM (SELECT t.id, 2 AS n, 5 AS v FROM br_t t, br_u w WHERE w.id = t.id) t WHERE t.id = 1 OR {x}",
    "WITH m AS MATERIALIZED (SELECT t.id FROM br_t t WHERE t.id > 0 OR {x}) SELECT count(*) FROM m",
    "SELECT ARRAY(SELECT t.id FROM (SELECT * FROM br_t ORDER BY -id) t WHERE t.n = 0 OR {x})",
    "SELECT id FROM br_u WHERE id NOT IN (SELECT id FROM (SELECT * FROM br_t ORDER BY -id) t WHERE t.n = 0 OR {x})",
    "UPDATE br_t t SET v = CASE WHEN t.n = 0 THEN 0 WHEN {x} THEN 1 END",
    "DELETE FROM br_t t WHERE t.n = 0 OR {x}",
    "DELETE FROM br_t t USING br_u w WHERE w.id = t.id AND (t.n = 0 OR NOT ({x}))",
]


@pytest.mark.parametrize("workers", ["DEFAULT", "3"])
def test_lists_over_many_rows(db, postgres_url, workers):
    with psycopg.connect(postgres_url, autocommit=True) as postgres:
        for connection in db, postgres:
            connection.execute(MANY_ROWS)
        db.execute(f"SET leasegrid.workers = {workers}")
        statements = [form.format(x=x) for form in AROUND_LISTS for x in JOINED_LISTS + GUARDED_LISTS]
        differing = [own for own in statements if outcome(db, own) != outcome(postgres, own)]
        assert not differing, "\n".join(differing)
        db.execute("DROP TABLE br_t, br_u")


def test_which_lists_stay_guarded(db):
    def is_guarded(test):
        plan = db.execute(f"EXPLAIN ANALYZE SELECT count(*) FROM br_t t WHERE t.id > 0 OR {test}").fetchall()
        return "Guarded" in str(plan)

    db.execute(MANY_ROWS + "INSERT INTO br_t SELECT g, 1, 1 FROM generate_series(2001, 12000) g")
    assert [test for test in JOINED_LISTS + GUARDED_LISTS if is_guarded(test)] == GUARDED_LISTS
    db.execute("DROP TABLE br_t, br_u")


SPLIT = [
    "NOT (t.n = 1 OR NOT w.id = {x})",
    "NOT (t.n = 1 OR w.id > 50 OR NOT w.id = {x})",
    "NOT NOT (t.n <> 1 AND w.id = {x})",
    "NOT (t.n = 1 OR NOT w.id < {x})",
    "(t.n, w.id) = (2, {x})",
    "w.id BETWEEN t.n AND {x}",
]
AROUND_SPLIT = [
    "SELECT t.id, w.id FROM br_t t LEFT JOIN br_u w ON {on}",
    "SELECT t.id, w.id FROM br_u w RIGHT JOIN br_t t ON {on}",
    "SELECT t.id, w.id FROM br_t t JOIN br_u w ON {on}",
    "SELECT t.id, EXISTS (SELECT FROM br_u w WHERE {on}) FROM br_t t",
    "DELETE FROM br_t t WHERE NOT EXISTS (SELECT FROM br_u w WHERE {on})",
]


def test_conditions_that_are_taken_apart(db, postgres_url):
    values = ["(SELECT 10 / (u.id + 1) FROM br_u u WHERE u.id = t.n)", "(SELECT max(id) - 55 FROM br_u)"]
    with psycopg.connect(postgres_url, autocommit=True) as postgres:
        for connection in db, postgres:
            connection.execute(TABLES.format(rows=28))
        db.execute("SET leasegrid.workers = 3")
        statements = [form.format(on=on.format(x=x)) for form in AROUND_SPLIT for on in SPLIT for x in values]
        differing = [own for own in statements if outcome(db, own) != outcome(postgres, own)]
        assert not differing, "\n".join(differing)
        db.execute("DROP TABLE br_t, br_u")


DRAW = "(SELECT id, s FROM br_u ORDER BY random() LIMIT 30) d"
# Each gives 30. Drawn for each row, it would do so about one time in ten.
DRAWN_ONCE = [
    f"SELECT count(*) FROM br_t t WHERE EXISTS (SELECT FROM {DRAW} WHERE d.id = t.id)",
    f"SELECT count(*) FROM br_t t WHERE NOT EXISTS (SELECT d.s FROM {DRAW} WHERE d.id = t.id LIMIT 1)",
    f"SELECT count(*) FROM br_t t WHERE t.id < 0 OR EXISTS (SELECT FROM {DRAW} WHERE d.id + 0 = t.id)",
    f"SELECT count(*) FROM br_t t WHERE EXISTS (SELECT FROM br_u u JOIN {DRAW} USING (id) WHERE u.id = t.id)",
    f"SELECT count(*) FROM br_t t WHERE t.id IN (SELECT id FROM {DRAW} WHERE d.id = t.id)",
    f"SELECT count(l.s) FROM br_t t, LATERAL (SELECT * FROM {DRAW} WHERE d.id = t.id) l",
]
DRAWN_AGAIN = [
    "SELECT count(DISTINCT l.r) FROM br_t t, LATERAL (SELECT r FROM (SELECT random() r) x WHERE t.id = t.id) l",
    "SELECT count(DISTINCT (SELECT r FROM (SELECT 1 k, random() r) x WHERE k = sign(t.id))) FROM br_t t",
]


def test_a_sample_that_is_joined_is_drawn_once(db):
    db.execute(TABLES.format(rows=60))
    for queries, count in (DRAWN_ONCE, 30), (DRAWN_AGAIN, 60):
        for query in queries:
            assert [db.execute(query).fetchone()[0] for _ in range(4)] == [count] * 4, query
    db.execute("DROP TABLE br_t, br_u")


OWN_VALUES = [
    "(VALUES (t.id, t.n), (-t.id, 1), (t.v, 2), (t.id, 3)) x (k, w)",
    "(VALUES (t.id + 9, 'b'), (2, NULL), (t.v, 'a')) x (k, w)",
    "(VALUES (t.id, t.n * 1.50), (7, 2), (t.n, NULL)) x (k, w)",
    "(VALUES (t.id + 1, ARRAY[t.n]), (t.id, NULL)) x (k, w)",
]
OVER_VALUES = [
    "ARRAY(SELECT concat(k, w) FROM {rows} WHERE k IN (SELECT id + 0 FROM br_u) ORDER BY k, 1)",
    "ARRAY(SELECT concat(k, w) FROM {rows} WHERE k < 0 OR k IN (SELECT id + 0 FROM br_u))",
    "ARRAY(SELECT k || (SELECT s FROM br_u WHERE id = k) FROM {rows})",
    "(SELECT string_agg(k::text, ',') FROM {rows} WHERE k NOT IN (SELECT id * 2 FROM br_u))",
    "(SELECT k FROM {rows} WHERE k < 0 OR EXISTS (SELECT FROM br_u u WHERE u.t = k) LIMIT 1)",
    "(SELECT k FROM {rows} JOIN br_u u ON u.t = k ORDER BY k DESC LIMIT 1 OFFSET 1)",
    "(SELECT count(u.id) FROM {rows} LEFT JOIN br_u u ON u.t = k)",
    "CASE WHEN t.n > 0 THEN (SELECT max(k / t.n) FROM {rows} WHERE k IN (SELECT t FROM br_u)) END",
]


def test_values_made_from_the_outer_row(db, postgres_url):
    queries = [f"SELECT t.id, {x.format(rows=rows)} FROM br_t t" for x in OVER_VALUES for rows in OWN_VALUES]
    with psycopg.connect(postgres_url, autocommit=True) as postgres:
        for connection in db, postgres:
            connection.execute(TABLES.format(rows=90))
        differing = [own for own in queries if outcome(db, own) != outcome(postgres, own)]
        assert not differing, "\n".join(differing)
        db.execute("DROP TABLE br_t, br_u")
