"""Orders that no ORDER BY asks for, but that PostgreSQL gives without a parallel plan."""

import psycopg
import pytest

TABLES = """
    DROP TABLE IF EXISTS or_t, or_u, or_s;
    CREATE TABLE or_t (id int PRIMARY KEY, a int, ar int[]);
    CREATE TABLE or_u (id int PRIMARY KEY, a int);
    CREATE TABLE or_s (id int PRIMARY KEY, a int);
    INSERT INTO or_t SELECT g, g, ARRAY[g + 7, -g, g, NULL, g + 3] FROM generate_series(1, 60000) g;
    INSERT INTO or_u SELECT g, -g FROM generate_series(1, 60000) g;
    INSERT INTO or_s VALUES (1, -1);
    ANALYZE or_t, or_u, or_s
"""
SIDES = "SELECT a FROM or_t WHERE a + 0 = 59000 UNION ALL SELECT a FROM or_s UNION ALL SELECT a FROM or_u WHERE -a = 2"


@pytest.fixture(scope="module")
def servers(cluster, postgres_url):
    with psycopg.connect(cluster.urls[0], autocommit=True) as ours:
        with psycopg.connect(postgres_url, autocommit=True) as theirs:
            theirs.execute("SET max_parallel_workers_per_gather = 0")
            for db in ours, theirs:
                db.execute(TABLES)
                # Far more than these need, and far less than a scan for each row would.
                db.execute("SET statement_timeout = '120s'")
            yield ours, theirs


@pytest.mark.parametrize(
    "sql",
    [
        SIDES,
        f"{SIDES} LIMIT 1",
        f"{SIDES} OFFSET 1",
        f"SELECT ({SIDES} LIMIT 1)",
        f"SELECT ARRAY({SIDES})",
        f"WITH w AS MATERIALIZED ({SIDES}) SELECT * FROM w LIMIT 1",
        f"SELECT string_agg(a::text, ',') FROM ({SIDES}) s",
        f"SELECT a, row_number() OVER () FROM ({SIDES}) s",
        f"SELECT unnest(ARRAY[a, a + 1]) FROM ({SIDES}) s LIMIT 2",
        f"SELECT a, (SELECT max(id) FROM or_u) FROM ({SIDES}) s LIMIT 1",
        f"SELECT a, (SELECT u.a FROM or_u u WHERE u.id = abs(s.a)) FROM ({SIDES}) s LIMIT 1",
        f"SELECT a, abs(a) IN (SELECT id FROM or_u), (SELECT min(id) FROM or_u) FROM ({SIDES}) s LIMIT 1",
    ],
)
def test_the_sides_of_a_union_come_in_order(servers, sql):
    ours, theirs = servers
    expected = theirs.execute(sql).fetchall()
    assert [ours.execute(sql).fetchall() for _ in range(10)] == [expected] * 10


def test_a_side_of_a_union_that_is_not_reached_does_not_run(servers):
    sql = """SELECT count(*) FROM (SELECT id FROM or_t WHERE md5(repeat(id::text, 100)) <> ''
        UNION ALL SELECT id FROM or_u WHERE 1 / (id + a) = 1 LIMIT {}) s"""
    for db in servers:
        assert db.execute(sql.format(30000)).fetchall() == [(30000,)]
        with pytest.raises(psycopg.errors.DivisionByZero):
            db.execute(sql.format(60001))


KNOWN = "(SELECT id FROM or_u WHERE a < -5 AND id % 3 > 0)"


@pytest.mark.parametrize(
    "subquery",
    [
        f"ARRAY(SELECT x FROM unnest(ar) x WHERE x IN {KNOWN})",
        f"ARRAY(SELECT x FROM unnest(ar) x WHERE x NOT IN {KNOWN})",
        f"ARRAY(SELECT x FROM unnest(ar) WITH ORDINALITY i (x, n) WHERE x IN {KNOWN} ORDER BY n DESC)",
        "ARRAY(SELECT (SELECT a FROM or_u WHERE id = x) FROM unnest(ar) x)",
        f"(SELECT string_agg(x::text, ',') FROM unnest(ar) x WHERE x < 0 OR x IN {KNOWN})",
        f"(SELECT x FROM unnest(ar) x WHERE x IN {KNOWN} LIMIT 1)",
        f"(SELECT x FROM unnest(ar) x WHERE x IN {KNOWN} ORDER BY x LIMIT 1)",
        f"ARRAY(SELECT x FROM unnest(ar) x WHERE x IN {KNOWN} LIMIT 2)",
        f"ARRAY(SELECT x FROM generate_series(a + 3, a, -1) x WHERE x IN {KNOWN})",
        f"ARRAY(SELECT x FROM generate_subscripts(ar, 1) x WHERE ar[x] IN {KNOWN})",
        f"cardinality(ARRAY(SELECT DISTINCT x FROM unnest(ar) x WHERE x IN {KNOWN}))",
        f"EXISTS (SELECT FROM unnest(ar) x WHERE x IN {KNOWN})",
    ],
)
def test_an_arrays_items_meet_a_table_at_once_and_keep_their_order(servers, subquery):
    sql = f"SELECT md5(string_agg(({subquery})::text, ' ' ORDER BY id)) FROM or_t"
    ours, theirs = servers
    assert ours.execute(sql).fetchall() == theirs.execute(sql).fetchall()
