"""No block at REPEATABLE READ gets away with what PostgreSQL refuses. See docs/generated-tests.md."""

import os

import pytest
from generated.search import Search, seeds
from generated.snapshots import Judge, Story, simpler, story, tables

SKIP = "INSERT INTO p VALUES (4, 3, 8) ON CONFLICT DO NOTHING"
FOUND = {
    "replaced parent": "c DELETE FROM p WHERE id = 3 ¦ c INSERT INTO p VALUES (3, 3, 1)"
    " ¦ a INSERT INTO c VALUES (3, 3, NULL, 7)",
    "other key of a parent": "c UPDATE p SET u = 5 WHERE id = 3 ¦ a INSERT INTO c VALUES (3, 3, NULL, 7)",
    "renumbered parent": "c UPDATE p SET id = 4 WHERE id = 3 ¦ a INSERT INTO c VALUES (3, NULL, 3, 7)",
    "refilled key": "c DELETE FROM p WHERE id = 3 ¦ a INSERT INTO p VALUES (3, 4, 7) ¦ a TABLE p",
    "refilled parent": "c DELETE FROM p WHERE id = 3 ¦ a INSERT INTO p VALUES (4, 3, 7)"
    " ¦ a INSERT INTO c VALUES (3, NULL, 3, 7)",
    "changed row that is held": "c DELETE FROM c WHERE id = 2 ¦ a INSERT INTO c VALUES (2)"
    " ¦ b SELECT * FROM c WHERE id = 2 FOR UPDATE SKIP LOCKED",
    "skipped row that is being written": f"b UPDATE p SET n = 1 WHERE id = 3 ¦ a {SKIP}",
}
HARMLESS = {
    "updated parent": "c UPDATE p SET n = 1 ¦ a INSERT INTO c VALUES (3, 3, 3, 7)",
    "refill that nothing reads": "c DELETE FROM p WHERE id = 3 ¦ a INSERT INTO p VALUES (3, 3, 7)",
    "key that the block has freed": "a DELETE FROM p WHERE id = 3 ¦ a INSERT INTO p VALUES (3, 3, 7) ¦ a TABLE p",
    "skipped row that is only locked": f"b SELECT FROM p WHERE id = 3 FOR UPDATE ¦ a {SKIP}",
}


@pytest.fixture(scope="module")
def judge(cluster, postgres_url):
    judge = Judge(postgres_url, cluster.urls, "known")
    yield judge
    for server in judge.servers:
        for name in "abc":
            server.clients[name].close()
        server.clients["z"].execute("DROP SCHEMA snapshots_known CASCADE")


@pytest.mark.parametrize("name", FOUND | HARMLESS)
def test_known_story(judge, name):
    steps = tuple(tuple(step.split(" ", 1)) for step in (FOUND | HARMLESS)[name].split(" ¦ "))
    judge.counts.clear()
    assert not (mismatch := judge.check(Story(tables("NO ACTION", "NO ACTION"), steps))), mismatch.report
    assert name in FOUND or judge.counts["whole"]


def test_snapshots(own_cluster, postgres_url):
    urls = own_cluster.urls
    counts = Search(story, lambda: Judge(postgres_url, urls, os.getpid()), simpler).run(seeds(300), at_once=6)
    assert counts["whole"] > 2 * counts["cut short"], "the cluster is stricter too often"
