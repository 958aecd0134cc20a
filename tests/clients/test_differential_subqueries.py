"""What subqueries see of grouping sets, and which collations views must keep, here and in PostgreSQL."""

import itertools

import psycopg
import pytest

MADE = """
DROP TABLE IF EXISTS sq, sq_derived CASCADE; DROP VIEW IF EXISTS sq_view;
CREATE TABLE sq (k int PRIMARY KEY, v int, s text, c text COLLATE "C");
INSERT INTO sq VALUES (1, 1, 'a', 'b'), (2, 1, 'B', 'c'), (3, NULL, NULL, NULL)
"""


def outcomes(url, statements):
    with psycopg.connect(url, autocommit=True) as db:
        db.execute(MADE)
        all = {}
        for sql in statements:
            try:
                cursor = db.execute(sql)
                all[sql] = sorted(cursor.fetchall(), key=repr) if cursor.description else None
            except psycopg.Error as error:
                all[sql] = error.sqlstate
        return all


@pytest.mark.parametrize(
    "grouping",
    ["GROUPING SETS ((v + 1), (v))", "ROLLUP (v, v + 1)", "CUBE (v + 1, v)", "v, ROLLUP (v + 1)", "k, ROLLUP (v + 1)"],
)
def test_a_subquery_sees_the_columns_of_its_grouping_set(url, postgres_url, grouping):
    values = [
        "(SELECT v + 1)",
        "(SELECT (SELECT t.v + 1) * 2)",
        "(SELECT count(*) FROM sq o WHERE o.k = t.v + 1)",
        "(SELECT max(o.k + (t.v + 1)) FROM sq o)",
        "(SELECT k + (t.v + 1) FROM sq o GROUP BY o.k + (t.v + 1) ORDER BY 1 LIMIT 1)",
        "(WITH w AS (SELECT t.v + 1 AS n) SELECT n FROM w)",
        # Without OFFSET, PostgreSQL moves the sum out to a hash key, where it takes it for the grouping key.
        "EXISTS (SELECT FROM sq o WHERE o.k = t.v + 1 OFFSET 0)",
        "ARRAY(SELECT t.v + 1 FROM sq o)",
        "v + 1 IN (SELECT k FROM sq)",
        "v + 1 IN (SELECT t.v + 1)",
        "2 = ALL (SELECT t.v + 1)",
        "CASE WHEN v + 1 IS NULL THEN (SELECT 10 / (t.v + 1)) ELSE (SELECT -1) END",
        "coalesce(v + 1, (SELECT 10 * (v + 1)))",
        "sum((SELECT v + 1))",
        "sum((SELECT v + 1)) OVER ()",
    ]
    queries = [f"SELECT v, v + 1, {value} FROM sq t GROUP BY {grouping}" for value in values]
    queries += [
        f"SELECT v, v + 1 FROM sq t GROUP BY {grouping} HAVING (SELECT v + 1) = 2",
        f"SELECT v, v + 1 FROM sq t WHERE (SELECT v + 1) = 2 GROUP BY {grouping}",
        f"SELECT v, v + 1 FROM sq t GROUP BY {grouping} ORDER BY (SELECT v + 1), 2 DESC, 1 LIMIT 1",
    ]
    assert outcomes(url, queries) == outcomes(postgres_url, queries)


@pytest.mark.parametrize(
    "query",
    [
        "SELECT {} AS s FROM sq",
        "SELECT max({}) AS s FROM sq",
        "SELECT string_agg({}, ',') FILTER (WHERE c > 'a') AS s FROM sq",
        "SELECT array_agg({} ORDER BY c) AS s FROM sq",
        "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY {}) AS s FROM sq",
        "SELECT lag({}) OVER (ORDER BY c) AS s FROM sq",
        "SELECT min({}) OVER () AS s FROM sq",
        "SELECT {} AS s FROM sq GROUP BY ROLLUP (s, c)",
        "SELECT ARRAY(SELECT {} FROM sq) AS s",
        "SELECT unnest(ARRAY[{}]) AS s FROM sq",
        "SELECT string_to_table({}, ',') AS s FROM sq",
        "SELECT CASE WHEN k > 0 THEN (SELECT {} FROM sq LIMIT 1) END AS s FROM sq",
        "WITH RECURSIVE r (s) AS (SELECT {} FROM sq UNION SELECT upper(s) FROM r) SELECT s FROM r",
        "SELECT s FROM sq_derived WHERE {} > ''",
    ],
)
def test_a_replaced_view_keeps_its_collations(url, postgres_url, query):
    texts = ["s", "c", "'a'::text", "length(c)::text", "'a'::text COLLATE \"C\"", '(c || s COLLATE "POSIX")']
    statements = []
    for old, new in itertools.product(texts, repeat=2):
        if "sq_derived" in query:
            made = f"CREATE TABLE sq_derived AS SELECT {old} AS s FROM sq; CREATE VIEW sq_view AS TABLE sq_derived"
            replacement = f"SELECT {new} AS s FROM sq"
        else:
            made, replacement = f"CREATE VIEW sq_view AS {query.format(old)}", query.format(new)
        dropped = "DROP VIEW IF EXISTS sq_view; DROP TABLE IF EXISTS sq_derived"
        statements.append(f"{dropped}; {made}; CREATE OR REPLACE VIEW sq_view AS {replacement}")
    ours = outcomes(url, statements)
    assert ours == outcomes(postgres_url, statements)
    assert set(ours.values()) == {None, "42P16"}
