"""What a node remembers, such as hints, first rows and recent deletes, changes no answer."""

import itertools
import random
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from generated.search import seeds

TABLES = ["one", "two", "three"]
WAITERS = "SELECT count(*) FROM pg_stat_activity WHERE cardinality(pg_blocking_pids(pid)) > 0"


@pytest.fixture
def connect():
    """Opens connections that work in a schema of the test's own."""
    opened = []

    def connect(url):
        opened.append(db := psycopg.connect(url, autocommit=True))
        db.execute("CREATE SCHEMA IF NOT EXISTS remembered; SET search_path = remembered")
        return db

    yield connect
    for db in opened[1:]:
        db.close()
    with opened[0] as db:
        db.execute("DROP SCHEMA remembered CASCADE")


def first_of_a_join(r):
    """Walks one table by an index, and looks up the others by key or by index. Many rows fail on the way."""
    a, b, c = r.sample(TABLES, 3)
    join = r.choice(["JOIN", "LEFT JOIN"])
    return f"""SELECT a.*, b.*, c.* FROM {a} a JOIN {b} b ON b.{r.choice(["id", "id", "link"])} = a.link
        {join} {c} c ON c.{r.choice(["id", "link", "link"])} = b.id WHERE b.rank > {r.randrange(4)}
        ORDER BY a.rank {r.choice(["", "", "DESC"])} LIMIT {r.choice([1, 1, 2, 5])}"""


def test_joins_of_tables_with_the_same_keys_repeat_their_answers(url, connect):
    quick, plain = connect(url), connect(url)
    plain.execute("SET leasegrid.fast_paths = off")
    for shift, name in enumerate(TABLES):
        quick.execute(f"""CREATE TABLE {name} (id int PRIMARY KEY, link int, rank int UNIQUE, origin text);
            CREATE INDEX ON {name} (link)""")
        row = f"g, (g - {shift} + 1999) % 2000 + 1, g, '{name}'"
        quick.execute(f"INSERT INTO {name} SELECT {row} FROM generate_series(1, 2000) g")
    for seed in seeds(100):
        query = first_of_a_join(random.Random(seed))
        expected = plain.execute(query).fetchall()
        assert expected, query
        assert [quick.execute(query).fetchall() for _ in range(3)] == [expected] * 3, query


UNLISTED = "o.id < 10 AND NOT EXISTS (SELECT FROM lines l WHERE l.id = o.id)"
WAITS = [
    f"DELETE FROM orders o WHERE {UNLISTED} RETURNING id",
    f"UPDATE orders o SET note = 'empty' WHERE {UNLISTED} RETURNING id",
    f"SELECT id FROM orders o WHERE {UNLISTED} ORDER BY id FOR UPDATE",
    f"SELECT id FROM orders o WHERE {UNLISTED} ORDER BY id FOR KEY SHARE",
]
# On a shrunk cluster, the longer of each pair is a load.
DELETES = ["DELETE FROM orders WHERE id = 2", "DELETE FROM orders WHERE id >= 2"]
INSERTS = ["INSERT INTO orders VALUES (2)", "INSERT INTO orders SELECT 2 UNION SELECT generate_series(1000, 1200)"]


def test_a_waiter_takes_no_new_row_for_a_deleted_one(shrunk_cluster, connect):
    db, holder, waiter = map(connect, shrunk_cluster.urls[:3])
    db.execute("CREATE TABLE orders (id int PRIMARY KEY, note text); CREATE TABLE lines (id int PRIMARY KEY)")
    for wait, delete, insert in itertools.product(WAITS, DELETES, INSERTS):
        db.execute("DELETE FROM orders; DELETE FROM lines")
        db.execute("INSERT INTO orders SELECT generate_series(1, 2) UNION SELECT generate_series(100, 300)")
        holder.execute("BEGIN; SELECT FROM orders WHERE id = 1 FOR UPDATE")
        with ThreadPoolExecutor() as thread:
            answer = thread.submit(waiter.execute, wait)
            while not answer.done() and db.execute(WAITERS).fetchone() == (0,):
                time.sleep(0.01)
            db.execute(delete)
            db.execute(f"BEGIN; {insert}; INSERT INTO lines VALUES (2); COMMIT")
            holder.execute("COMMIT")
            assert answer.result().fetchall() == [(1,)], (wait, delete, insert)
