"""Seeded turns of three connections wait and answer as on PostgreSQL. See docs/generated-tests.md."""

import os

from generated.referee import Referee
from generated.rivals import MANY_ROWS, ROWS, TABLES, Author, Contest, Turn, simpler
from generated.search import Search, seeds


def contend(cluster, postgres_url, kind):
    urls = cluster.urls
    search = Search(
        lambda seed: Author(f"{seed} {kind}").contest(), lambda: Referee(postgres_url, urls, os.getpid()), simpler
    )
    counts = search.run(seeds(60), at_once=6)
    assert counts["waits"] >= counts["turns"] // 50, "too few turns wait"
    assert counts["rows"] > 0.7 * counts["turns"], "too many turns fail"


def test_rivals(own_cluster, postgres_url):
    contend(own_cluster, postgres_url, "usual")


def test_rivals_in_small_batches(shrunk_cluster, postgres_url):
    contend(shrunk_cluster, postgres_url, "shrunk")


def test_a_whole_range_passes_a_write_of_no_rows(shrunk_cluster, postgres_url):
    turns = (
        Turn("BEGIN", client="a"),
        Turn("UPDATE e SET n = 0 WHERE n < 0", client="a"),
        Turn("DELETE FROM e WHERE id < 50", client="b"),
    )
    contest = Contest(TABLES.format("id", "CASCADE", "CASCADE"), f"{ROWS}; {MANY_ROWS}", turns)
    assert not (mismatch := Referee(postgres_url, shrunk_cluster.urls, "range").check(contest)), mismatch.report
