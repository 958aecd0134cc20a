# Tests that had been loosened

A model read the history from `7431e91` to 0.4.0, and listed the tests that had become less strict and those that looked unsteady. This is what became of each.
The runs here were on 32 cores at a load of 70 to 290.

## Less strict

| Test | How it was loosened | Outcome |
|---|---|---|
| `owner/named.rs` | Expected to panic | Restored, with the bug fixed. See [changed-tests](changed-tests.md), also for the next four |
| `generated/paths.py`, `test_sqlalchemy.py` | Excused skipped sequence values | Restored, with the bug fixed |
| `promises/check_members.py` | Counted fewer failed requests | Restored |
| `test_archive.py` | Left out of CI | CI runs it again |
| Generated stories | Excused `40001` beside moves, and left races unjudged | The excuse went with its bug. Cursors before a takeover and `lease_use` by the present user are judged. The model still leaves some races open |
| Simulator, `zone-loss` | Excused `40003`, and any failed scan | **Partly restored.** With no excuse 13 of 24 seeds fail, each first because a scan's owner was lost before it sent its rows. `docs/guarantees.md` allows that `58000`. Only this error is excused now, and it must name a node of the struck zone. 100 seeds pass |
| `cliffs.rs` | The least of 20 runs, 20 tries after any error, and 4 requests for the joined claim | **Partly restored.** It takes the median, and tries five times, only after `40001`, `40003` or `58000`. Six runs of six pass. The joined claim took 4 requests in each of 20 runs, so its limit is not 3 again. That needs a faster plan |
| `sim/tests/seeds.rs` | 400 seeds for 200, after too few merges | Kept. They include the first 200, and each minimum was doubled |
| The lab's `placement` | The main job avoided the node that dies | The job had begun after that death, when its holders cannot connect. It now begins first, on every node. **Compiled, but not run,** and CI does not run it |
| `long/one_zone_of_three_stops_tablets.py` | Ten small inserts | Restored, and passed its one run |
| `long/concurrent_index_stops_writers.py` | Compared a twentieth of the range | Restored, and **failed in two ways** at a load of up to 290. Its locking read of 91,305 rows had no answer in 30 s, since ordered locks take a round each, as documented. It now reads the same rows with `NOWAIT`, which in a smaller trial took 261 requests in place of 19,256. An update also took 6.4 s, of 5 allowed. That limit stands, and we did not find the cause. The one run since passed, with 0.7 s at a load of 100 |
| `guarded_list_exhausts_gateway`, `repeated_subquery_holds_huge_choice`, `spill_waits_for_hung_disk` | In `long/`, with no quicker test | Each has one in `fixed/`, which fails on 0.3.0 and passed six runs of six. Of the long ones the last two passed. The first had no answer in its 60 s, at a load of over 140 |
| `late_write_after_failed_acquire.py`, `long_series_loses_its_order.py` | Gave way to rules in the manual | **Not restored.** [The first](bugs/late_write_after_failed_acquire.md) asks a node to tell apart two clients that send the same bytes. The second asks for an order that SQL does not promise. Their successors in `fixed/` test rules, not fixes |
| `rot_unknown_until_read.py`, `tokens_fall_when_dates_are_behind.py` | Replaced by tests with a setting, a command or a flag | Kept. Their demands had been shown impossible |
| `scripts/check` | Claimed to hold renewals to their bound | The claim is gone. **CI's lab tests still do not time renewals in a flood** |

By a search of the notes in `bugs/`, nearly 40 other scripts in `long/` name no test outside it, so CI may not guard their fixes. [full-check](full-check.md) lists those that remain.

## Unsteady

| Test | Suspicion | Outcome |
|---|---|---|
| `scripts/check` | Its stages starve each other | `rust` and `clients` already take turns. The fault scripts still run beside them |
| Ports | Probed, and then used | `archives` and `clients` drew from the same ranges, and could overlap in time. `archives` now has its own network. Two checks on one host can still collide |
| `proptest` | No seed | `scripts/check` sets one. A plain `cargo test` still draws new cases |
| Generated paths and stories | Nodes drawn without a seed, moves in real time, and a wait of 3 s | A scenario now decides its nodes. The other two remain |
| `create_table_as_reads_through_old_view.py`; exact serial values | Each could meet an open bug | Both bugs are fixed. The script passed five runs of five |
| `scrub_keeps_its_period.py`, `scrub_runs_now.py` | No slack | The period is the promise, so the limits stand. The first could let a pass find its file missing, and now swaps it in one step. Five runs of five pass |
| `sim/tests/seeds.rs` | Counts near their bounds | Unchanged. Two sets of seeds gave 67 and 39 merges for a minimum of 16, 21 and 20 `outlasted` for 8, and 18 and 15 `finalized` for 5 to 34. Merges vary the most |
| `cluster/main_job.rs` | A run of 1 s, and a demo on two cores | Unchanged. Their commands passed ten runs of ten, and three of three |
| `cliffs.rs` | Counts the node's own requests | None of 100 counts had one. The median allows for them |
| Shared clusters | The scripts' order varies | Unchanged, and not examined |

## After 0.5.0

| Test | How it was loosened | Outcome |
|---|---|---|
| Generated stories | Left out a `DO NOTHING` on a locked row beside waiters | Judged again. Only 3 of CI's 700 stories reach it, so it also has a story of its own. Under the client's own explicit lease it is still left out |
| `definitions/author.py` | Dropped every `0A000` of PostgreSQL, and refusals of rights that both give | They are compared now. It drops a schema's refusal in `CREATE TABLE` only where PostgreSQL names no place in the statement. Seeds 0 to 17 pass; on 18 PostgreSQL overflows its stack. Still dropped: a `GRANT` or `REVOKE` that PostgreSQL only warns of, a serial column's sequence, and four rarer differences |
| `test_differential_conversions.py` | Two undos removed 20 lines | The steps that PostgreSQL and the manual agree on are back. Six are not: four look up a name in a closed schema, which the manual allows, and two give a table's sequence another owner, as `docs/sql.md` does |
| `shared_key_outlives_removal.py` | Its former steps became an open bug | They stay in `open/`, as a case [outside the promises](../docs/guarantees.md#outside-the-promises) |
| `long/concurrent_index_stops_writers.py` | Got `NOWAIT` | **Partly restored, and not run.** It also reads a twentieth of the range without `NOWAIT`, as it once did. What stops the whole range is the open bug `ordered_locks_take_many_requests` |
| `cliffs.rs` | 4 requests for the joined claim | **Not restored.** It is the open bug `joined_claim_takes_another_request` |
| Simulator, `zone-loss` | Excuses a scan whose owner was lost | **Not restored.** The guarantees allow that `58000` |
