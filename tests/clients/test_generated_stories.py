"""Seeded stories of three connections, judged by a model. See docs/generated-tests.md."""

import os
import time
from itertools import product

import psycopg
from generated import statements as say
from generated.model import EXCLUSIVE, READ_COMMITTED, REPEATABLE_READ, SHARED
from generated.player import Stage
from generated.search import FORK, Search, seeds
from generated.stories import AdvisoryAuthor, Author, IndexAuthor, LossAuthor, Rehearsal, Step, Story, simpler


def play(cluster, seeds, flushes, author=Author):
    # The open bug fetch_fails_for_earlier_write_after_restart.
    time.sleep(4)
    urls = cluster.urls
    search = Search(lambda seed: author(f"{seed} {flushes}").story(), lambda: Stage(urls, os.getpid()), simpler)
    counts = search.run(seeds, at_once=6)
    # A tolerated error ends its story, so too many would leave little tested.
    assert counts["whole stories"] >= 0.85 * len(seeds) - 1


def test_stories(own_cluster):
    play(own_cluster, seeds(500), flushes=False)
    play(own_cluster, seeds(60), flushes=False, author=AdvisoryAuthor)
    play(own_cluster, seeds(60), flushes=False, author=LossAuthor)


def test_stories_through_indexes(own_cluster):
    play(own_cluster, seeds(100), flushes=False, author=IndexAuthor)


def test_most_stories_of_losses_demand_the_error():
    worlds = [Rehearsal(LossAuthor(seed).story()).world for seed in range(40)]
    assert sum(any(client.has_met_loss for client in world.clients.values()) for world in worlds) > 20


def test_a_skipped_insert_passes_a_holder_and_its_waiter(own_cluster):
    stage, row = Stage(own_cluster.urls, os.getpid()), say.Where("t", (1,))
    for level, mode in product((READ_COMMITTED, REPEATABLE_READ), (SHARED, EXCLUSIVE)):
        steps = (
            Step("a", (say.begin(READ_COMMITTED), say.select_for(row, mode, True))),
            Step("b", (say.update(row, 1),)),
            Step("c", (say.begin(level), say.insert("t", 1, 1, "skip"))),
            Step("a", (say.end("COMMIT"),)),
            Step("c", (say.end("COMMIT"),)),
        )
        story = Story("plain", True, {("t", 1): 10}, steps)
        assert Rehearsal(story).story == story
        assert not (mismatch := stage.check(story)), mismatch.report


def test_lock_table_after_a_skipped_insert(own_cluster):
    stage = Stage(own_cluster.urls, os.getpid())
    modes = "SHARE", "EXCLUSIVE", "ACCESS EXCLUSIVE"
    for level, mode, waits in product((READ_COMMITTED, REPEATABLE_READ), modes, (True, False)):
        steps = (
            Step("a", (say.begin(level), say.insert("t", 1, 1, "skip"))),
            Step("b", (say.begin(level), say.lock_table("t", mode, waits))),
            Step("a", (say.end("COMMIT"),)),
            Step("b", (say.end("ROLLBACK"),)),
        )
        story = Story("plain", True, {("t", 1): 10}, steps)
        assert Rehearsal(story).story == story
        assert not (mismatch := stage.check(story)), mismatch.report


def test_only_a_snapshot_from_before_a_table_lock_fails_its_block(own_cluster):
    stage = Stage(own_cluster.urls, os.getpid())
    for write, is_first in product((say.insert("t", 3, 1), say.update(say.Where("t", (2,)), 1)), (True, False)):
        steps = (
            Step("a", (say.begin(READ_COMMITTED), say.lock_table("t", "ACCESS EXCLUSIVE", True))),
            Step("a", (say.update(say.Where("t", (1,)), 1),)),
            Step("b", (say.begin(REPEATABLE_READ), *[say.select_one] * (not is_first))),
            Step("b", (write,)),
            Step("a", (say.end("COMMIT"),)),
            Step("b", (say.select(say.Where("t")),)),
            Step("b", (say.end("COMMIT"),)),
        )
        story = Story("plain", True, {("t", 1): 10, ("t", 2): 20}, steps)
        rehearsal = Rehearsal(story)
        assert rehearsal.story == story and not rehearsal.scenes[-1].tolerated
        assert rehearsal.scenes[-1].lines == ([] if is_first else ["ERROR 40001"])
        assert not (mismatch := stage.check(story)), mismatch.report


def test_a_move_excuses_only_the_answers_of_the_other_order():
    row, begin = say.Where("t", (1,)), say.begin(READ_COMMITTED)
    lock = say.select_for(row, EXCLUSIVE, True)
    for second, fits in (
        ([say.update(row, 5)], {"b": ["1|15"], "c": ["1|15", "AFFECTS 1"]}),
        ([begin, lock], {"b": ["WAITS"], "c": ["1|10"]}),
    ):
        turns = {"a": [begin, lock], "b": [begin, lock], "c": second}
        steps = [Step(name, (statement,)) for name, statements in turns.items() for statement in statements]
        rehearsal = Rehearsal(Story("plain", True, {("t", 1): 10}, (*steps, Step("a", (say.end("COMMIT"),)))))
        place = len(steps) + 1
        assert rehearsal.scenes[place].lines == ["1|10"]
        excused = {at: answers for at in range(len(rehearsal.scenes)) if (answers := rehearsal.other_order(at))}
        assert excused == {len(steps): fits}


def move_tablets(cluster, is_over, emptied):
    """Drains the node that owns the most of the stories' tablets, again and again."""
    owned = "SELECT owner FROM leasegrid.tablets WHERE starts_with(table_name, 't_') GROUP BY 1 ORDER BY count(*) DESC"
    with psycopg.connect(cluster.urls[0], autocommit=True) as db:
        while not is_over.wait(0.2):
            if busiest := db.execute(owned).fetchone():
                cluster.command("drain", *busiest, "--no-wait")
                while busiest in db.execute(owned).fetchall() and not is_over.wait(0.05):
                    pass
                cluster.command("drain", *busiest, "--cancel")
                emptied.value += not is_over.is_set()


def test_stories_while_tablets_flush_and_move(shrunk_cluster):
    is_over, emptied, chosen = FORK.Event(), FORK.Value("i"), seeds(200)
    mover = FORK.Process(target=move_tablets, args=(shrunk_cluster, is_over, emptied))
    mover.start()
    try:
        play(shrunk_cluster, chosen, flushes=True)
    finally:
        is_over.set()
        mover.join()
    print(f"{emptied.value} nodes were emptied")
    assert mover.exitcode == 0 and (emptied.value or len(chosen) < 200)
