"""Seeded statements give PostgreSQL's rows, errors, writes and locks on every path. See docs/generated-tests.md."""

import os
import random

import pytest
from generated.paths import Case, Comparison, simpler
from generated.search import Search, seeds
from generated.topics import (
    TOPICS,
    foreign_keys,
    groups,
    hints,
    indexes,
    loads,
    merges,
    reports,
    routines,
    scenario,
    triggers,
    user_types,
)


def test_paths(cluster, shrunk_cluster, postgres_url):
    clusters = {"usual": cluster.urls, "shrunk": shrunk_cluster.urls}
    search = Search(lambda seed: Case(scenario(seed)), lambda: Comparison(postgres_url, clusters, os.getpid()), simpler)
    # Most of the time goes to waiting for one answer after another.
    counts = search.run(seeds(4 * len(TOPICS)), at_once=16)
    for topic in {topic for topic, _ in counts}:
        statements = counts[topic, "statements"]
        assert counts[topic, "errors"] + counts[topic, "skipped"] < statements / 3, f"too few {topic} have an answer"
        assert counts[topic, "with rows"] > statements / 4, f"too few {topic} find a row"
    assert counts["writes", "with locks"] >= counts["writes", "statements"] / 2, "too few writes lock a row"


@pytest.mark.parametrize(
    ("topic", "name"),
    [
        (foreign_keys, "foreign keys"),
        (user_types, "user types"),
        (indexes, "indexes"),
        (groups, "groups"),
        (hints, "hints"),
        (merges, "merges"),
        (loads, "loads"),
        (routines, "routines"),
        (reports, "reports"),
        (triggers, "triggers"),
    ],
)
def test_one_topic(topic, name, cluster, shrunk_cluster, postgres_url):
    clusters = {"usual": cluster.urls, "shrunk": shrunk_cluster.urls}
    search = Search(
        lambda seed: Case(topic.scenario(random.Random(seed))),
        lambda: Comparison(postgres_url, clusters, os.getpid()),
        simpler,
    )
    counts = search.run(seeds(6), at_once=6)
    assert counts[name, "errors"] < counts[name, "statements"] / 2
