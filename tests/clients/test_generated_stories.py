"""Seeded stories of three connections, judged by a model. See docs/generated-tests.md."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing

import psycopg
from generated.player import Stage
from generated.search import search, seeds
from generated.stories import Author, simpler

STAGES = 6


def play(cluster, seeds, flushes):
    # The open bug fetch_fails_for_earlier_write_after_restart.
    time.sleep(4)
    with ExitStack() as stack:
        stages = [stack.enter_context(closing(Stage(cluster.urls, number, flushes))) for number in range(STAGES)]
        counts = search(seeds, lambda seed: Author(f"{seed} {flushes}").story(), stages, simpler)
    # A tolerated error ends its story, so too many would leave little tested.
    assert counts["whole stories"] >= 0.85 * len(seeds) - 1


def test_stories(own_cluster):
    play(own_cluster, seeds(500), flushes=False)


def move_tablets(cluster, is_over):
    """Drains the node that owns the most of the stories' tablets, again and again. Returns how often it emptied one."""
    owned = "SELECT owner FROM leasegrid.tablets WHERE starts_with(table_name, 't_') GROUP BY 1 ORDER BY count(*) DESC"
    moves = 0
    with psycopg.connect(cluster.urls[0], autocommit=True) as db:
        while not is_over.wait(0.2):
            if busiest := db.execute(owned).fetchone():
                cluster.command("drain", *busiest, "--no-wait")
                while busiest in db.execute(owned).fetchall() and not is_over.wait(0.05):
                    pass
                cluster.command("drain", *busiest, "--cancel")
                moves += not is_over.is_set()
    return moves


def test_stories_while_tablets_flush_and_move(shrunk_cluster):
    is_over, chosen = threading.Event(), seeds(200)
    with ThreadPoolExecutor(1) as pool:
        moves = pool.submit(move_tablets, shrunk_cluster, is_over)
        try:
            play(shrunk_cluster, chosen, flushes=True)
        finally:
            is_over.set()
    print(f"{moves.result()} nodes were emptied")
    assert moves.result() or len(chosen) < 200
