"""A PostgreSQL subscriber repeats seeded transactions without an error, and has the same rows.
See docs/generated-tests.md."""

import random
from collections import Counter

import psycopg
import pytest
from conftest import new_cluster
from generated.search import seeds
from generated.transactions import TABLES, transactions
from subscriber import await_copy, new_subscriber, subscription
from twins import connect


@pytest.mark.parametrize("environment", [{}, {"LEASEGRID_TEST_SHRINK": "1"}], ids=["usual", "shrunk"])
def test_a_subscriber_repeats_transactions(environment):
    with new_cluster(**environment) as cluster, new_subscriber() as url, connect(url) as copy:
        source, counts = connect(cluster.urls[0]), Counter()
        source.execute(f"{TABLES}; CREATE PUBLICATION p FOR ALL TABLES")
        copy.execute(TABLES)
        with source, subscription(copy, cluster.urls[1:2], "s", "p", "WITH (copy_data = false, disable_on_error)"):
            for seed in seeds(3):
                rng = random.Random(seed)
                source.execute("TRUNCATE t, u")
                print(f"seed {seed}")
                for statements in transactions(seed, 60):
                    kept = []
                    with source.transaction():
                        for sql in statements:
                            try:
                                with source.transaction(force_rollback=rng.random() < 0.15) as savepoint:
                                    source.execute(sql)
                                kept += [] if savepoint.force_rollback else [sql]
                                counts["done"] += 1
                            except psycopg.IntegrityError:
                                counts["refused"] += 1
                    print("; ".join(kept))
                await_copy(source, copy, "s")
                for rows in "SELECT * FROM t ORDER BY id", "SELECT * FROM u ORDER BY id":
                    assert copy.execute(rows).fetchall() == source.execute(rows).fetchall()
        assert counts["done"] > counts["refused"] > 0
