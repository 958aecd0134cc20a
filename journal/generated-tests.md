# Generated tests

About half of the late bugs of 0.3.0 came from the fixes just before them. Nothing generated cursors together with leases. Each query generator
ran a statement one way, on tables too small to reach a rehearsal or a second batch, and the widest was not in CI.
[docs/generated-tests.md](../docs/generated-tests.md) describes the two tests that answer this.

## They catch what was undone

`8ce96fca` and `a4daef46` undid three changes that gave wrong answers. Each commit was applied in reverse to `5582254a`, and the tests ran with CI's own
seeds. For the counts, the search went on after a failure. Without the changes, all seeds pass.

| The change | Test | Seeds that fail | What they show |
|---|---|---|---|
| Batched inserts keep their order (`8ce96fca`) | `test_stories` | 8 of 500: 42, 83, 94, 185, 224, 274, 387, 431 | Behind `LOCK TABLE`, a batch replaces a saved row, or its commit fails with `XX000` |
| A SERIALIZABLE cursor is not compared with leases (`a4daef46`) | `test_stories` | 6 of 500: 127, 156, 205, 283, 407, 420 | `FETCH` goes on under a new lease, and hides a write |
| A volatile column is left to filters (`a4daef46`) | `test_paths` | Seed 5, the first of its topic | 39 distinct values under `LATERAL`, where there are 15 |

The first two shrink to six or seven steps, and the third to one statement. Any change to the generator or the model deals the seeds anew, so these numbers are of the commit that adds this table.

## Stories

| Choice | Why | Not chosen |
|---|---|---|
| A model judges everything, waits too | It needs no server, so a story's answers are known before it is played | PostgreSQL as the judge of waits. It has no leases, locks no absent keys, and frees locks at `ROLLBACK TO`, so most stories would differ |
| A step that the model cannot judge is left out | Any list of steps is then a story, and shrinking is dropping steps | Sets of allowed states, which would also cover deadlocks and racing waiters, at several times the model's size |
| A tolerated error names its reason, and ends the story | Needless errors fail, and the count of each reason is printed. 92% of stories reach their end | Accepting `40001` anywhere, which hides most regressions of cursors |
| Clients follow habits, with noise between | A bug of cursors needs six steps on one key | |

- **Catching a bug once proves little.** The first version missed the cursor bug. The second caught the batch bug with one seed of 700, and lost it after a small
  change to the model. Counting the situations in the model alone, with no cluster, showed why. Habits that direct a second client raised the batches behind a table
  lock to 53 in 500 stories, and the SERIALIZABLE fetches that must fail to 10.
- **The model was wrong far more often than the cluster.** Some twenty mismatches in about 7,000 stories were its own errors, or outcomes that the documents leave open.
  The last large run, of 2,000 stories, had 8 such, all since corrected, and the next 700 had one. So a fresh seed may still find the model at fault.
- **One was a bug:** `stale_holder_keeps_index_entries`.
- **Open outcomes that the documents might settle:** a REPEATABLE READ block whose first statement fails behind a savepoint may have no snapshot yet, unlike PostgreSQL's.
  An `UPDATE` by key with a subquery does not lease the key if there is no row. A held cursor is gone after a failed `FETCH`.
- **Judged again:** a cursor beside a lease that is yet to be taken over, a drained cursor, and a `lease_use` by a lease's present user, which passes a client that has only
  acquired it again. A needless `40001` after a flush or a move fails the story.

## Rivals

The stories' model has two lock modes and no foreign keys, and the paths have no second writer. So `FOR KEY SHARE` went through four designs with no generated test.
A model of PostgreSQL's row locks would only repeat its author's beliefs, so PostgreSQL plays beside the cluster. Ending each blocker at once keeps both free of races.
A row is named by its key only while it exists, since only Leasegrid locks absent keys.

| Program | Seeds that fail | What they show |
|---|---|---|
| 0.4.0 | 13 of 60 | In eight, a `FOR KEY SHARE` cursor shows a later update. In five a turn waits where PostgreSQL's does not, as after `ROLLBACK TO` |
| This version, while the test was written | 10 of 400 | `do_nothing_waits_for_locked_row`; two new bugs, `whole_range_holds_up_writes_of_no_rows` and `child_passes_lock_on_parents`; and five differences, which the manual has and `is_comparable` leaves out |
| With those fixes | 0 of 400 new ones, with 18,301 turns and 707 waits | One met `move_fails_locking_cursor`, which is tolerated if a tablet has moved |

## Paths

- Thresholds shrink by the node's environment, not by a setting. They are constants in operators on every node, and a setting would have had to travel with each plan.
  The engine's batches are cut to three rows in the one place where every operator's output passes.
- The size of a batch of writes is not shrunk. Rows may trade keys only within one, so it changes answers.
- The five generators became topics, with as many statements in CI as before, and the joins and volatile columns besides: 4,900, each run six times.
  A write is rolled back on all paths of a cluster but the last, so the tables need no reset, and change as they did before.
- PostgreSQL is no judge of a volatile view, since it draws again if its plan scans the view again. It runs the same query over a materialized one.
- Counting calls as the difference of two `nextval` failed once, with 194 for 1: a sequence that stays busy may skip. Each run now begins with `setval`.
- The seeds ran on threads at first, where the 39 s that Python needs could not be shared among cores. They are processes now.
- No path has yet given a wrong answer, in CI's 32 seeds or 16 others.

## Time

On 32 cores with a load of 35 to 100 from other work, the stories took 37 to 80 s, those with moves 15 to 28 s, and the paths 140 to 230 s.
The paths used 880 processor-seconds there, in 16 scenarios at a time. None has been timed on an idle machine.
