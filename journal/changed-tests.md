# Review of changed tests

Every test that existed at `f1bf0cf4` and had changed by `e0176b37`, read by someone who wrote none of the changes. Only the mended tests were run for this review.

| Test | What changed | Why | Verdict |
|---|---|---|---|
| `tests/faults/test_faults.py` | Skips any script whose text names an unset `LEASEGRID_OLD` or `LEASEGRID_V…` | Such scripts need an earlier release | Was weaker: it skipped a script whose variable is optional, and `long/` passed without the builds. **Mended:** it skips only in `open/`, and only for `environ["LEASEGRID_…"]` |
| `fixed/tokens_fall_on_reverted_disks.py` | Restores with `--trust-dates` | A plain restore refuses if the cluster's clock is behind the backup's | Was weaker: the bug was in a plain restore. **Mended:** that comes first, and a refusal must name `--trust-dates` and leave no table `t`. In our run it did not refuse |
| `test_archive.py`, all comes back | Expects a grant on `public` to be absent, and then makes it by hand | A cluster that has tables keeps its own rights on `public` | The new expectation is right, but no test showed that an archive brings such a grant back. **Mended** by `test_a_grant_on_public_comes_back_in_an_empty_cluster` |
| `generated/model.py`, overtaken readers | Allows `40001` at the commit of any writer that read a table before an `ACCESS EXCLUSIVE` lock ended | Such a reader could undo the locker's update | Was weaker than `docs/sql.md`. **Mended:** the error is allowed only if it writes a table of that lock |
| `generated/statements.py`, `DO NOTHING` | A skipped row's lease ends, and the table's empty key becomes unsure | That lease is now given up | Stricter for the row, but a later `LOCK TABLE` was left unjudged. **Mended:** the empty key is held in shared mode, so `EXCLUSIVE` and `ACCESS EXCLUSIVE` must wait. `SHARE`, which had to wait for the row, now passes. `test_lock_table_after_a_skipped_insert` tries all three. Seed 1387, whose story this did not change, found the open bug `skipped_row_stays_leased_after_table_lock` |
| `log_alone/zones.rs`, deposed owner | Shares `check_deposed`, which waits out a contested takeover, and passes if recovery returns an error | Twins need the same check | The wait is the one that a successor makes. Passing on an error was slightly weaker. **Mended:** it unwraps the result again |
| `long/any_moment_comes_back.py` | Damages the largest file of changes of live storage, not of any | It failed once, probably on storage that `TRUNCATE` had replaced | Was doubtful, as the cause was inferred. **Mended:** it also damages a file of replaced storage. `verify` must name it, and a restore past it must refuse or give the right rows. It gave the right rows |
| `long/new_commands_on_old_cluster.py` | Nothing | Overlooked | Was out of date: its restore into a new cluster lacked `--trust-dates`. **Mended,** and the control, which reaches that restore, passes |
| `crates/log/tests/old_disks.rs` | Recovery may stop if three or more stores are away or wiped, one of them away. Also runs a load's fences | It demanded the takeover that let a deposed owner answer | The test was wrong. Otherwise as strict: a loss never passes, two faults must be survived, and the exception is just the new rule |
| `crates/log/tests/harness` | A takeover waits while it is contested. Can start twins | A successor does so | As strict |
| `table_locks.story` | A transaction that saw a row before and after a lock gets `40001` at `COMMIT` | Its success was the bug | As strict. New cases show which commits must still succeed |
| `cursors_and_leases.story` | Two new cases expect `55L01` at the lost lease's row, not before it | Other rows may be fetched | As strict. No earlier line changed |
| `owner/loads.rs`, a lease taken afterwards | Acquires before `finish_load`, and requires `55000` after it | Loaded keys count as held, as after a small insert | As strict. That refusal was already documented, and the commit is still checked |
| `owner/named.rs` | No longer expected to fail. Finalizes its cluster | The fix needs version 5 | Stricter, but it can pass without the fix. `a_slow_batch_has_its_whole_term_left_at_its_reply` guards that |
| `cluster/storage.rs`, a damaged disk | Damages the fullest of nodes 2, 6, 7 and 8 | Node 2 sometimes had no segment | As strict. None of the four is wiped or killed later |
| `test_archive.py`, a round that fails on old disks | Holds the catalog with `REVOKE`, and waits until `follow` is stuck | `CREATE ROLE` did not hold it, so the test raced | As strict |
| `test_time_precision.py` | One `UPDATE` left the comparison, and must give `23503` | PostgreSQL leaves an orphan there | As strict |
| `fixed/tokens_fall_where_restore_cannot_see.py` | Accepts a refusal, and takes the early backup from a stored file | Refusing is the fix, and CI has no old build | As strict. A refusal must name the cure and leave no table, and tokens must then rise |
| Other restores in the fault, client, promise and clock tests | Add `--trust-dates` | It is the former default | As strict. The previous test covers the new default |
| `fixed/follow_undoes_stop_after_gap.py` | Shorter than the script that found the bug | `follow` now ends at the first stop | Sound. It requires that end and its message |
| `fixed/paused_copy_stops_all_definitions.py` | Sets a timeout of 5 s | Speed | As strict together with the original, `long/paused_copy_ends_by_default.py`, which checks the default outside CI |
| `fixed/feed_does_not_say_which_table_was_renamed.py` | Replaces oids by the tables' first names | Fresh oids would always differ | As strict. Without this it could not fail |
| `fixed/type_needs_no_usage_on_its_schema.py` | More cases. That of a default is a new script in `open/` | Fixed but for that | Stricter |
| `generated/model.py`, cursors; `generated/statements.py`, `ROLLBACK TO` | One excuse is gone and one is narrower. Later leases must end | Bugs fixed | Stricter |
| `generated/paths.py`, `scenario.py`, `test_sqlalchemy.py` | Skipped sequence values are no longer excused. Can send `COPY` | Bug fixed, and new topics | Stricter. Only a new topic leaves out the paths with several workers |
| `test_differential_branch_locks.py`, `promises/check_members.py`, `long/concurrent_index_stops_writers.py`, `long/one_zone_of_three_stops_tablets.py` | Excuses removed, and full workloads restored | No longer needed | Stricter |
| Simulator: `ordeal.rs`, `log_alone.rs`, the loss of a zone | No excuse for `40003`. Crowded logs must recover. A third of new writes have a load's fences, and a tenth of the seeds without zones run twins | Bugs fixed | Stricter checks. Those seeds no longer run their former faults |
| Two planted bugs | Follow the code that they patch | It changed | As strict |
| `json_record_keeps_null_item.py`, `whole_row_takes_column_aliases.py`, `whole_range_ignores_declined_acquire.py`, `replaced_store_lets_deposed_owner_answer.py`, `cluster/console.rs` | More assertions | Wider cover | Stricter |
| Scripts moved unchanged from `open/` | No longer expected to fail | Bugs fixed | Stricter. Each of the ten in `long/` has a quicker test beside it |
| All others | Only new cases and shared code | New fixes | As strict |

## Later changes

Every test that existed at `67624b84` and had changed by `4ebf49b3`, read by someone who wrote none of the changes. They were not run for this review.
That reviewer's own changes are in [loosened-tests](loosened-tests.md).

| Test | What changed | Verdict |
|---|---|---|
| `fixed/four_old_disks_and_two_dead_hide_write.py` | Waits 10 s for an answer, not 20, and asks again once all nodes are back | Was weaker, since no answer passes. **Mended:** it waits 20 s. It does not demand that the row ever comes back |
| `fixed/shared_key_outlives_removal.py` | Joins from an outside address, and removes no node | **Not as strict.** It rightly shows that a shared key no longer serves between machines. The former steps, on loopback, are still allowed |
| `fixed/remove_waits_without_a_word.py`, `owner/removal.rs` | Removal must end beside an old snapshot, whose reader keeps its rows after the node is killed. The owner's refusal of a load is tested with a bare prepare | Rightly replaced: the wait was the bug. But `stores_of_snapshots` is still reported for broken snapshots, and neither test asserts it any more |
| `control/src/pace.rs` | One late thread is excused for 7 s, and no longer for ever | Rightly replaced: it asserted the bug. Both sides are tested |
| `fixed/accept_loss_names_missed_grants.py`, `cluster/secrets.rs` | A revoked right must stay revoked, and the old password's session must end | Rightly replaced: they asserted the bugs. Another right and another session must survive |
| `key_shares.story` | Three answers | Right. We asked PostgreSQL 18, which gives all three |
| `fixed/tokens_fall_on_failback.py`, `fixed/archive_trusts_bound_that_has_ended.py` | Restore with a flag | As strict. The plain restore comes first and must object, and tokens must then rise |
| `long/restore_waits_for_frozen_node.py` | Freezes the node before the last commit, and after it | As strict before it. After it the table is in use, and must stay |
| `rows/space.rs` | Advances the horizon, as an owner does | As strict, with the same bound |
| `rows/model.rs`, the simulator's workload, generated definitions | Two thirds of the seeds use version 5. New operations and openings | The same checks or more, but each seed now runs other steps |
| Generated stories | Two excuses are gone, and more races are judged | Stricter, but for a `DO NOTHING` on a locked row beside waiters, explicit leases or a write since its snapshot, which is now left open |
| `fixed/console_ticket_outlives_logout.py` | Also a copy, another node and a restart. Its control is gone | Stricter. Another login must survive |
| `full_thin_device_ends_node.py` | Fills the pool by writing | As strict |
| `owner/inheritance.rs`, `cluster/console.rs`, `own_certificates_fail.py`, `setval_passes_lost_advisory_lock.py`, `backup_saves_unfinished_restore.py`, `dump_of_table_that_requires_leases_does_not_restore.py`, `kubernetes_manifest_runs.py` | More cases and assertions | Stricter |
| `table_locks.story` | An insert no longer waits for an `ALTER` that a savepoint took back | Rightly replaced: it asserted the bug. The draw after `setval` is still tested, behind a change that stands |
| `key_shares.story`, `generated/rivals.py` | A key share no longer holds up a change of a unique key that nothing refers to, and the comparison no longer draws that change | **Not as strict** as when they were written, after `67624b84`. They now accept a difference from PostgreSQL |
| All others | Moved unchanged from `open/`, new cases, or new signatures | As strict |

## The tightened tests

A model that had written none of them read d565df49, ae63f28a and the tests of 0ad955a7, and found no weaker assertion. It did find these, which stand:

- `concurrent_index_stops_writers` got `NOWAIT` after a failure, which changes its workload. One update there took 6.4 s on an overloaded machine.
- With a fixed seed, `proptest` draws no new cases in CI.
- The console's test of a selection passes on any of five tries. `restore_ends_maintenance` does not check the spell's length, which `restore_prolongs_maintenance` does.

Nobody has checked two later changes. `shared_key_outlives_removal` got a deadline, and its cluster now listens on the outside address, without which it hung.
`test_differential_owners.py` lost one step, with the refusal that it tested.

## Changes after 2e0bca88

Models that had not written them read these. Tests that only gained cases are left out.

| Test | Change | Verdict |
|---|---|---|
| `key_shares.story`, `stored_expression_depends_on_session.py` | Three answers are now PostgreSQL 18's | As strict |
| `long/failed_sync_leaves_hidden_gap.py` | Frees the device before it expects the nodes' exit | As strict about data |
| `cluster/diagnosis.rs` | Waits for the log's last line | As strict |
| `key_changes_and_sharers.story` | Replaced two cases | **Mended:** both are back |
| `table_locks.story` | A search behind a lock gave way to a lease by key | **Mended:** the search must now get `40001` |
| `generated/model.py` | Tolerates `40001` if a REPEATABLE READ block first reads a table after a lock that followed its snapshot | **Less strict.** It follows the new rule, but never demands the error, and would excuse it for a first statement that waited. Three scripts in `fixed/` test those |
| `cluster/journals.rs` | Resolves `..` in a new directory's path, and counts a backup's own folder | As strict |
| `owner/kept.rs` | A drained store must stay until `finalize`, and leave within 40 s of that | Was less strict: it waited 40 s before `finalize`, and 40 more. **Mended:** 38 s and 2 s |
| `generated/stories.py` | Tolerates `55L01` from a statement that shows rows, once its block has lost a lease | **Less strict, and changed after seed 125 failed.** The model demanded rows that [a fix](bugs/locking_read_shows_half_after_takeover.md) now refuses to show. That was wrong, but the new one is too lax: it should demand the error where rows disagree, and not excuse a plain `DELETE` |
| `changed_under_waiters.story`, `test_restore.py` | Lost new cases when fixes were undone | The reinsert by two transactions and the `padded` check should come back |

Both of those are back. `generated/model.py` now demands its `40001`, which no other model has checked. `generated/stories.py` is still too lax.

## A lost catalog always strips rights

These follow [the new rule](rights.md#after-a-lost-catalog), and rules that the manual now states. No other model has checked them.

| Test | Change |
|---|---|
| `accept_loss_names_missed_grants`, `long/accept_loss_names_a_change_under_way` | Demand the warning that any change may be missing, and no longer each changed name. The first now demands that an untouched grant goes too |
| `accept_loss_lends_view_administrators_rights` | The operator also gives back a password, and the use of the database and its schema. It demands the same |
| `lost_catalog_closes_surviving_tables` | Runs the file of rights before it demands the privilege |
| `archive_trusts_bound_that_has_ended` | The archive that missed its stop comes back only once its cluster is down, which would otherwise mark it. It demands the same |
| `garbled_notes_hide_revoke`, `old_disk_vouches_for_revoked_rights` | No longer damage the notes, which do not exist. They demand the same |
| `open/one_damaged_note_strips_all_rights` | Replaced by `lost_catalog_writes_out_rights`, in which the file must give back every right |
| `open/name_from_a_row_needs_no_usage`, `open/guarded_name_needs_no_usage` | Replaced by `computed_name_gives_no_access`: the lookup answers, and each use gets `42501` |
| `open/sequence_leaves_its_tables_owner` | Deleted, as a documented difference |

## Answers under leases

| Test | Change | Verdict |
|---|---|---|
| `generated/stories.py`, `model.py` | Demands `55L01` from a statement that would show a write of one who has passed the block's lease, and has stories that aim at it. Excuses that error from any statement with rows or a count, where it was those with `FROM`, `RETURNING`, `FETCH` or `LOCK`, and all at SERIALIZABLE | Stricter about answers. The wider excuse follows the new rule, and applies only to a block that has lost a lease. It demands nothing at REPEATABLE READ, whose snapshot hides those writes |

## Changes for stricter rules on domains and refills

A model that had not written them read these.

| Test | What changed | Verdict |
|---|---|---|
| `fixed/null_passes_domain_over_null.py` | Demands a base type for the copy, and `23502` from eight writes | Follows the new rule: [copies have no domains](bugs/null_passes_domain_over_null.md), so its former state cannot arise |
| `fixed/create_table_as_drops_domain_and_precision.py`, `.._of_expression.py` | Demand base types. `.._that_rejects_null.py` is gone | They follow that rule. Their precisions are checked as before |
| `test_differential_copies.py`, `definitions/author.py` | Compare base types, or leave out copies of domains' columns. A cast to a domain with a scale became one to that scale | They follow that rule, except for the cast. Its lost scale is a documented difference that no test pins |
| `test_differential_conversions.py` | Left out the NULLs that PostgreSQL spares | Was less strict: `MERGE`'s inserts, upserts that succeed, writes in `WITH` and domains of other base types went with them. **Mended:** they are back, with values in place of those NULLs |
| `indexes_and_snapshots.story`, `fixed/load_of_freed_key_doubles_row_by_index.py` | Reads after a refill must give `40001`, and the commit must still succeed | As strict. They demanded answers without the snapshot's row, which PostgreSQL shows |

## The stories beside moves

`generated/player.py` plays a story again if a key came free for two waiters while a tablet of its tables changed, and the later was served first, which the guarantees allow.
[The note](bugs/story_fails_when_waiter_is_passed_in_a_move.md) has the evidence. The tests that were tightened with it are in [loosened-tests](loosened-tests.md#after-050).
Two models that had not written it found it too lax, one after the other:

| It hid | Mended |
|---|---|
| Any wrong answer of the first waiter, a lost update included | That answer must be the model's for the other order |
| Any answer of the second waiter, and of both if the model cannot judge that order | Both must be the model's. An order that it cannot judge excuses nothing; the 200 stories have none |
| A place that was lost in an earlier move, while the key stayed held | The owner must list both waiters before the key is freed, and only a later change counts |

Of 379 plays of one such story beside moves, 2 were played again. No other model has checked the last two mends.
Seed 27 failed once beside moves, on a host with a load of several hundred: a `lease_acquire` of a free key still waited after 3 s. It had one waiter, so it was not played again. Its cause was not found.

## Changes with letters beyond ASCII

A model that had not written them read these.

| Test | Change | Verdict |
|---|---|---|
| `conftest.py` | PostgreSQL runs with the builtin `C.UTF-8`, where it had `C` | Follows the new default. But the differential tests no longer see `C`, which upgraded databases keep: only `test_letters.py` compares it, through collations |
| `expressions.py`, `topics/indexes.py` | Values and patterns with `É`. `lower(code)` is compared with `'1bé'`, where it was `'b'` | As strict. `'b'` matched no row, but the other subjects keep absent values |
| `oracle/user_type.rs` | Also compares a database's locale | Stricter. Which option decides repeats the parser's rule; `test_options_of_a_database` pins it, but not against PostgreSQL |

## Changes with scans by tablets and snapshots by node

A model that had not written them read these.

| Test | What changed | Verdict |
|---|---|---|
| `rows/model.rs` | Half its plans are surveys with bounds, and a third kind of bounds is drawn | As strict. It compares the same rows with its model |
| `size/exceptions.txt`, for scans | Two causes became one | As strict. It excuses the same five forms |
| `size/exceptions.txt`, for snapshots | Forms that grew with tablets now grow with nodes, and others not at all | It follows the design. The growth with nodes is new, and is a known issue |
| `size/cluster.rs`, `forms.rs` | Forms that save got 400 kB of slack, in place of 20 | Was less strict: an update could have allocated 60 times as much. **Mended:** the slack is as before, and [the noise is gone](test-of-size.md). No other model has checked that |
| The simulator's check of errors | `72000` is no longer excused by a change of owner, unless a real fault struck | Stricter. Old seeds draw the same faults |

## Changes with manifests as edits

A model that had not written them read these.

| Test | What changed | Verdict |
|---|---|---|
| `owner/kept.rs` | A test and an assertion are gone, by which a leaving store waited for snapshots before `finalize` | Sound. That wait went by an active version under 5, which this release never has |
| `owner/inheritance.rs` | The test that a prepare of 0.4.0 keeps out key shares is gone | Was less strict, and had failed for a reason: a cluster that skips 0.5.0 still replays such prepares. **Mended** with the bug, by a test of the replay in `record.rs`. `a_prepare_keeps_each_mode_of_its_leases` covers the rest of the way |
| `fixed/old_snapshots_multiply_each_flush.py` | Each update also deletes a row | As strict. A large tablet no longer flushes for one update, so the script would have passed without a flush |
| `size/exceptions.txt` | The growth of `task/node away` moved to another cause | As strict: the same counts are excused |
| `rows/model.rs` | Half of its scans are planned with bounds, and a third have a range of one value | Stricter |

The new test of damaged filters in `rows/caches.rs` fails if a store leaves a filter's page unchecked.

## Changes after a run on a starved host

A model that had not written them read these, and found that each demands the same outcome, from a state that it now waits for or brings about.
`revoke_returns_before_an_owner_hears.py` tries again only where its partition did not come about.
That model also read the last changes to `generated/player.py` and `size/cluster.rs`, which are both stricter than what they replace.

| Test | What was wrong | Change |
|---|---|---|
| `unnoticed_pause_keeps_old_rights.py`, `…_at_owner.py` | They took the node for stopped 0.2 s after the signal. If it ran on, they set its monotonic clock back, and it aborted. The first script called a broken connection "done". Half a second too much shows just that | They wait until the kernel says that it has stopped. A broken connection still fails, now by that name |
| `lost_catalog_closes_surviving_tables.py` | Its table must have lost nothing. But the disks could go before the table's owner had heard the end of a commit shared with the catalog, which `accept-loss` [names and rolls back](../docs/guarantees.md) | An update of one row first waits for that end |
| `revoke_returns_before_an_owner_hears.py` | In 3 of 17 runs the `REVOKE` returned at once. In the two whose logs were read, detours had joined into a way to the owner, which so heard. Nor did the script notice an owner that was declared down and came back | A try counts only if `status` says that there is no way, and the owner was up throughout. Both cases must pass within twelve tries, and an early return in a try that counts fails |
| `second_dead_founder_is_not_removed.py` | It waited for both voters to exit by themselves. If one exits before the other has polled it, the other rightly waits for every voter and never tries to save: 2 of 12 runs, with their starts apart | Once one has exited, the other is killed. Neither can have saved its journal, and all checks are the same |
| `test_stale_entries.py` | Six cases demanded `55L01` of an index read of an old row outside the lost lease. No document promised that, and [such a read no longer asks](answers-under-leases.md) | The successor also rewrites that row, and the read must fail as before. Six more cases keep the old sequence, which must fail by its `COMMIT` |

## Changes after a run on an idle host

A model that had not written them read these. It found that the first could have excused a run of `accept-loss` that failed halfway, which is mended.

| Test | What was wrong | Change |
|---|---|---|
| `accept_loss_rolls_back_unnamed_load.py` | It demanded a file of rows from a try in which nothing was given up: the log opened once the disks were written off, and the commit failed with `40001` | Such a try has no verdict, like others that provoke no loss |
| `size/forms.rs` | Two forms inserted a random key. They cost 1 or 6 kB at either size, probably as its tablet had to save a ceiling or not, so two runs of seven saw growth | They insert one fixed key, as the plain insert does. The bounds are as before |
| `one_full_disk_stops_rebuild.py` | It counted files once to wait, once to print and once to judge. The first two were right, and the third probably met a segment that was being written or deleted | It judges the count that it prints. Two counts must still be right, within the same 45 s |

## Changes with the placement of new tables

| Test | What was wrong | Change | Verdict |
|---|---|---|---|
| `test_example.py`, the direct client | It compared the node that a client had used with the tablet's owner a moment later, on a cluster where other tests' tables come and go. No document promises that a tablet stays | It has a cluster of its own, with the same checks | As strict |
| `lib/hung_disk.py`, `lib/lib.py`, `conftest.py` | Nothing | All disks of a cluster can hang. A failure shows the nodes' last warnings | As strict. No check changed |
| `cluster/queries.rs`, `a_lost_worker_is_retried_…` | It demanded `58000` from an endless series that loses a worker after its first row. That query now goes on, for ever | The series has a `random()` column, so it cannot go on, and the same error is demanded. `exports_outlast_their_workers` checks those that can. As strict |
| Both `conftest.py`, `cluster/common.rs`, `scripts/check` | Most clusters had [one share of the cores](full-check.md#certainty-before-speed) between them | Each has a session of its own. The same stages run, in four lanes | As strict: all eight stages are still named |
| `tokens_fall_when_all_forget_a_leap.py` | It demanded that three lost disks of eight lose a log. Where spares have stood in, they do not, and `accept-loss` rightly says that nothing is lost | Such a try must still give a higher token, and another follows until one loses the log | As strict: only a try that loses the log can pass, and any can fail |
| `accept_loss_rolls_back_unnamed_load.py` | A try had no verdict if nothing at all was given up. But under load, 3 of 12 runs kept the commit's log and lost another table's. The commit then rightly failed with `40001` | A try has no verdict if the commit's own table was not given up, it failed with `40001`, and now also neither table has its rows | As strict: a client that was told `40001` has lost nothing, and such a try cannot pass |
| `cluster/console.rs` | Nothing | Two tests also demand the notices of a silent node, and of a login or logout that waits | Stricter |
| `mux/src/pacing/tests.rs`, `late_packets_…_about_half_its_share` | Is expected to fail, with its bounds as they were. A copy demands a tenth | It cannot hold together with `a_late_link_that_turns_far_slower_keeps_the_renewals_bound`, which now passes | **Weaker, on purpose,** and a known issue. Checked: the old bounds stand, and only they may fail. The copy keeps the bounds on use and delay in all five cases |
| `mux/src/slack.rs`, three tests | Two expect the capped slack. In the third a byte queues for twice as long | The cap would else keep that path under the delay that it tests | As strict. With the old divisor the delay would end at 32.5 ms, under the 35 that it looks for |
| `generated/definitions/forms.py` | Nothing | Two more forms grant and revoke columns | Stricter. A seed now tells another story, under the same checks |
| `query/src/eval/tests.rs`, the kernels | Nothing | It has two more types and 14 more expressions, and runs in New York's zone | Stricter. No earlier sample depended on the zone |
| `diagnosis.rs`, an index build is still a waiter | Its second holder has an open transaction beside its explicit lease | A build no longer waits for such a lease. It must now end while that is held | As strict for what is now promised. Before `finalize` a build still waits for such a lease, and no test looks for it among the waiters then |
| `definitions.story`, a writer behind an index | The build follows a savepoint, and so stays in line | As a first statement it leaves the line after its turn, which the story had to beat with two steps | As strict: the same waits and rows are demanded |
| `syntax/tests/text.rs`, `syntax/tests/oracle/statements.txt` | They demanded that `CREATE FUNCTION`, `CALL`, `DO`, `GRANT EXECUTE` and a grant on a column be refused | Those are compared with PostgreSQL's trees, and `BEGIN ATOMIC` is demanded to be refused | As strict: each form that left the refused list is now generated and compared |
| `definitions.story`, two casts to a table's type | They demanded `0A000` | They demand PostgreSQL's answers | As strict: exact answers, and the column's refusal stays |
| `sessions.story`, `test_user_types.py`, `oracle/statements.txt` | They demanded that a composite type be refused | They demand it of a range type, of a composite type with a domain, and of one without fields | As strict: each still demands a refusal by name |
| `test_routines.py`, a lost lease; `routine_scripts.txt`, an endless loop | The lease lasts an hour, not 3 s. The timeout is `SET LOCAL` beside its loop | On a starved machine the lease could end before its first write, and the timeout could end the `RESET`. Both demand the same answers | As strict: the revocation still ends the lease, and only the timeout can end the loop |
| `generated/stories.py`, `player.py` | Nothing | Half of the stories leave the express lane before one of its steps. Each seed tells the same story as before, and the model demands the same answers | As strict. The setting has dice of its own, and no answer depends on it |
| `size/exceptions.txt` | Subqueries in `RETURNING` scanned their table, a scan asked each tablet, and health fetched a report on each | 14 forms may no longer grow with the tablets. `update returning` in a block may grow with the nodes under all eight conditions, not one | Stricter for tablets, but **weaker for nodes in seven forms.** They ask every node for the time, as `absent key` did. That is a known issue, and the test fails once they stop growing |
| `migrations_beside_leases.story` | One lease had the default term of 3 s, which a starved machine could outlast | It has ten minutes, like the others | As strict: no step relied on that lease ending, and the same answers are demanded |

## The archive's hours and folds

| Test | What changed | Why | Verdict |
|---|---|---|---|
| `test_archive.py`, `damaged_round_keeps_follow_from_starting.py`, `long/killed_follower_holds_up_another.py` | They look for rounds in `hours/` too, and one test puts that folder out of reach as well | Rounds have moved | As strict: the same counts, limits and errors are demanded |
| `test_archive.py`, `long/any_moment_comes_back.py` | They look for a backup's rows in its subfolders | Those files have moved | As strict |
| `test_a_bad_delete_is_undone..`, `long/any_moment_comes_back.py` | They take the folds away before they damage files of changes. The second flips a byte in a live storage's section, not byte 99 | A restore rightly reads neither rounds that a fold stands for, nor other storages' sections | As strict, but for the flaw in replaced storage: byte 99 of a shared file need not be that storage's. It now flips a byte of its section |
| `verify_starts_over.py` | Its fault meets each request for the file, and it passes over threads that end while it reads their names | A request that was sent again after a second of silence escaped the fault | As strict: the same counts and errors are demanded, and a thread that has ended never counts as a reader |
| `long/archive_goes_on_through_an_upgrade.py` | The old program must refuse the archive after a prune too. The clock leaps by a minute before it leaps to the next hour | That program then listed no changes, and called the archive sound. A run within one minute rightly got no hour's fold | Stricter: five refusals, not one, and the pruned archive must verify |
| `test_folds_stand_for_their_rounds..` | It kills the follower only once the last fold's temporary name has gone | That name could be taken for a fold that pruning had left | As strict: it only adds a wait, which fails if that name stays |
| `allocations.rs`, `cliffs.rs`, `in_process/mod.rs` | Nothing | They take their one home for sessions from a list. No check changed | As strict. With their two threads the list has one home, as before |
| `fixed/stable_function_sees_half_a_transfer.py` | Moved from `open/`. It has eleven statements, outside a block, and no control. It tries one again after `40001` or `72000` | The bug is fixed, for each way to read | Stricter: the old case is its first, and any wrong sum fails at once. Only the two errors that the manual calls retryable are tried again, and three of them fail it |
| `size/exceptions.txt` | Lists `key from a function` as growing with the nodes | A `STABLE` function needs one snapshot of all tables for a right answer. The cost is a known issue | **Weaker** for two forms, which now ask every node. That is the price of the right answer, until a function's tables are known beforehand |

## Changes with leases for pools

| Test | What changed | Verdict |
|---|---|---|
| `generated/stories.py`, `statements.py` | A third of the borrowers use their token and write in one statement | Stricter: the model checks both effects, and two thirds still call `lease_use` alone. All are in blocks, so only `test_pools.py` has the lone statement |
| `generated/player.py`, `lib/lib.py` | A failure shows what the client waits for, and a node's panic | As strict: both only add to the text of a failure |

## Waiting for a waiter

| Test | What was wrong | Change | Verdict |
|---|---|---|---|
| `lone_refresh_runs_again_after_table_lock.py`, 29 more scripts, and `test_differential_writes.py` | They took a session for blocked once its `wait_event_type` was `Lock`. That also shows while it asks for a lease that is free. The first script then went on too early in over 5% of runs on a busy host, and in each of those nobody was in a line | They wait until `pg_blocking_pids` names someone in its way | Stricter: no check changed, and the race now comes only once the session is in a line. Three scripts go on unasked after 200 looks; each saw its waiter by the second |
| `test_routines.py` | Its example of a refused statement is `CREATE SUBSCRIPTION` | `CREATE PUBLICATION` works now | As strict, checked: the same `0A000` must pass the same handler |
| `test_generated_definitions.py` | A further seed has publications, and every survey lists them | They are new | Stricter. The other seeds' scripts are as they were. Left out: PostgreSQL's refusal to change a published table without a key, which comes even if no row matches. Checked: only a published table gives that message, so the other seeds lose no step, and `test_replication.py` demands it where a row does match |
| `test_replication.py`, `subscriber.py` | A stream that ends gives up on a slow save of its slot, so a starved host could repeat transactions. A dropped table's warning was expected | They wait until the slot is saved. The warning is gone, since the `DROP` now waits or is refused. That test replaces `open/slot_misses_last_changes_of_dropped_table.py` | Stricter: it only adds a wait that can fail, and demands the rows or a refusal where a warning passed |
| `replaced_store_lets_deposed_owner_answer.py`, which `copied_store_…` runs too | It allowed a new holder 15 s, but its acquire gave up after the default 5. A start, a takeover and the old lease's end take 4.8 s at the least | The acquire waits those 15 s, so more tablets reach the check | Stricter, as a tablet whose acquire gave up was not checked. All tablets are checked after the last acquire, so up to 10 s later if only some are taken over. In a run of each script that was all nine, or none |
| `sessions.story`, the grammar's `statements.txt` | Their examples of refusals were `LISTEN` and `DISABLE TRIGGER b`. They are now `PREPARE TRANSACTION`, `LOAD` and `DISABLE RULE b` | Both work now, and the grammar's test compares their trees | As strict. The refused `a.*::text` also became `ROW(a.*)` |
| `test_routines.py` | Its test of dumps and backups is a function that the test of triggers calls too | No check changed | As strict: the same schema and script |
| `an_equal_link_full_of_large_packets_is_not_slow` | It is no longer expected to fail | The bug is fixed | Stricter. Checked: only `should_panic` went |
| `pacing/model.rs` | Its renewals carry stamps, and only waiting bulk pings | The link that it models does so | As strict. Checked: no bound changed, and it pings and stamps where `link.rs` does |
| `generated/paths.py` | Half of the runs on workers lose some | Those paths had no rows | As strict. Checked: losses have dice of their own, so statements and other choices are the same. Half as many runs now have undisturbed workers |

## Slow is not blocked

| Test | What was wrong | Change | Verdict |
|---|---|---|---|
| `generated/player.py` | A statement failed its story as a waiter if it showed `Lock` after 3 s. One that asks for a free key shows that too, and on a starved host a tablet took that long to change hands | Where no wait is expected, it counts as a waiter only if `leasegrid.waits` lists it. Any other that has no answer fails after 60 s, as before | As strict about waits: whoever has a holder in its way still fails. A statement that is merely slow now has 60 s in all cases, not only in some. No document promises 3 s |
| `tokens_fall_after_accept_loss.py` | It needed a leader 4 s after it had killed three nodes | It asks for the list of losses up to ten times while no leader answers | As strict about tokens. The 4 s were no check, and nothing else is tried again |
| `owner/loads.rs`, `owner/drained.rs` | Nothing | Their `Reading` has the default for its new field | As strict: no check changed |

## Arguments of triggers, and rights to maintain

| Test | What was wrong | Change | Verdict |
|---|---|---|---|
| `test_triggers.py`, stored arguments | It expected a wrong value of `TG_ARGV` | Sixteen bodies that would lose its bound must be refused | Stricter |
| `test_generated_definitions.py` | It excused a refusal of `REINDEX` or `REFRESH` to one who is not the owner | The excuse is gone | Stricter |
| `generated/statements.py`, acquires | Nothing | Some leave out `attach`, and a repeated one always says it | The same steps for each seed, and the same answers |
| The simulator's `errors` checker | In 1 of 300 `slow-node` seeds a row's list of writes outgrew an owner's answer. The simulator's client got `40L09`, which SQL never shows | That state passes for a row whose list has over 8,000 bytes. The write must still never appear | As strict about data: the `durability` checker takes that error for a refusal. About errors it is looser only for a row whose list ends that long, also before it has grown. A padded row that is declined sooner still fails |

## Reads by index

| Test | What was wrong | Change | Verdict |
|---|---|---|---|
| `size/exceptions.txt` | `claim of an idle group` has always asked every node for the time, which 72 other requests hid: it took 72 on 6 nodes and 126 on 60. It now takes 20 and 95 | It is listed under `small_statement_asks_every_node` | Looser for this form, whose growth with the nodes has no upper bound until that issue is fixed. Both counts fell, though their gap grew from 54 to 75. It still may not grow with the tablets |
| `generated/paths.py`, `generated/statements.py` | Nothing | Half of the runs that go as planned force a hand-over from the express lane, by dice of their own. `update_even` shares its model with an update by a unique value | As strict: no statement or check changed |
| `test_replication.py`, refusals | A published table without a key took an update by a unique value, which its row's owner ran | That table has a unique column, and two more statements must be refused | Stricter: it failed before the fix |

## A lone write that uses a token

| Test | What was wrong | Change | Verdict |
|---|---|---|---|
| `generated/stories.py` | No story sent a write that uses a token outside a block | Half of the borrowers begin with one | Stricter: the model checks it as it does the others. The extra step changes the rest of those seeds' stories |

## Long scripts before 0.6.0

A model that had not written them read these changes, and agrees with the verdicts. The first five no longer mix this release with 0.4.0, which the manual does not allow.

| Test | What was wrong | Change | Verdict |
|---|---|---|---|
| `backup_before_finalize_recomputes_columns`, `feed_cursor_repeats_copy_on_older_node`, `older_node_and_small_dial_decline_each_other`, `removes_before_finalize_break_cursor`, `restarted_drain_before_finalize_breaks_cursor` | They ran nodes of 0.4.0 beside this release, which is refused | The older nodes run 0.5.0. In the first, its restore must now keep the stored values too | The same steps, on the only mix that can exist |
| `old_backup_makes_restore_ask_for_dates` | The same | 0.4.0 still takes the backup, and the upgrade goes by way of 0.5.0 | As strict: version 5 is active, as before |
| `overwritten_segments_look_healthy` | `finalize` refuses 0.4.0's shared key | It replaces the key first | As strict |
| `one_zone_of_three_stops_tablets` | 0.3.0 refused its load with `54000` | The same rows, in two statements | As strict |
| `keyless_ids_repeat_beside_a_silent_owner` | It could pause three stores of its own tablet, and then get a true `40001` | It picks a table with none of those stores | The same checks. Not run against a build with its bug |

## Changes for 0.7.0

A model that had not written these changes judged them by reading. Only the mended tests were run for this review.

| Test | What changed | Why | Verdict |
|---|---|---|---|
| `unfinalized_restart_loses_young_snapshot` | Starts from 0.6.0, not 0.5.0 | 0.5.0 cannot run beside this release | **Weaker.** The script stops all nodes, so it never mixed releases. The bug needs version 5, so its trigger is gone. **Mended:** it starts from 0.5.0 again |
| `cancelled_slot_call_leaves_slot_or_lock` (new, then edited) | Waits up to 10 s, not 50 ms, for a cancelled slot to go | The node removes it after its answer | **Weaker.** A client that gets `57014` can still meet the slot. **Not mended:** the wait stays. The open script `cancelled_slot_outlives_its_error` has none, and fails. It now asserts that some cancel came in time |
| `generated/wrapped.py` (new, then edited) | Accepts `55L01` in any story with a `DECLARE`, and `40001` in all | A cursor's function counts as reading all keys | **Weaker than that reason needs.** 124 of the 190 stories qualify, whoever has the cursor and whether or not a lease was lost. Rows before the error go uncompared, so it can hide a wrong row there, or a false `55L01`. It cannot hide a missing `55L01`, or a wrong answer with no error. About three stories in four must end whole. **Mended:** `55L01` passes only for a client that has declared a cursor, after some lease has ended or changed hands, and rows before either error are compared. `40001` still passes in any story |
| `test_generated_rights.py` (new, then edited) | Four of five cases accept `40001` or `25P02` at any step | A snapshot now refuses a withdrawn function | **Weaker.** An old body's answer still fails it. But a route may now fail throughout, and none must show the new body. **Mended:** each route runs again in a new block, and must answer as PostgreSQL does. Only the older block may fail |
| `replication_`, `role_limits_`, `triggers_and_notifications_` and `unicode_letters_wait(s)_for_finalize`, `time_zones_change_with_finalize` | Deleted, for `skipped_release_changes_nothing_before_finalize` | They mixed 0.5.0 with this release | **Weaker.** It has 9 of their 19 refusals. Two others, a role's `max_queries` and `transaction_timeout`, are no longer refused. Also gone: older databases' letters, new zone rules in open sessions and workers, and the changelog's query. **Partly mended:** it has 16 refusals, and checks an older database's letters. The two settings, the zone rules in open sessions and workers, and the changelog's query remain unchecked |
| `migrations_through_an_upgrade`, `older_accept_loss_trusts_no_newer_node` | Deleted | The same | **Weaker.** Their checks of version 5 are moot. But nothing replaces a lease used through an upgrade and back, or the older `accept-loss` after newer nodes' changes. **Mended:** both are back, with 0.6.0, under which the new column never waits |
| `definition_before_finalize_fails_on_old_nodes` | 0.6.0, with a view of each table in `names.txt` | The same | **Weaker: cannot fail for a new table,** now or later, since that file lists only the older release's. **Not mended,** and no test reaches the refusal in `check_released` |
| `setting_before_finalize_locks_out_old_nodes` | 0.6.0, with every setting | The same | As strict in form. It cannot fail until a release adds a setting |
| `slot_sends_dropped_generated_column`, and 13 scripts that had their own reader | One reader, `lib/slots.py` | Less code | 11 as strict. **Slightly weaker** for that one, `slot_omits_value_written_before_drop_column` and `truncate_swallows_inserts_of_its_transaction`: values beyond the announced columns are ignored. Their own deadlines gave way to the runner's 600 s. **Mended:** the reader refuses such values, and keeps empty strings. The deadline is still the runner's |
| `archive_goes_on_through_an_upgrade` | 0.6.0, without the older program's refusal | 0.6.0 reads this format | As strict for this upgrade. 0.5.0's refusal is no longer checked |
| `backup_before_finalize_recomputes_columns`, `feed_cursor_repeats_copy_on_older_node`, `logs_` and `scans_through_an_upgrade`, `older_node_and_small_dial_decline_each_other`, `removes_` and `restarted_drain_before_finalize_break(s)_cursor`, `old_backup_makes_restore_ask_for_dates` | 0.6.0 as the older release, or as a further step | Only the last release runs beside this one | As strict |
| `upgrade_changes_views_over_pg_proc` | A full stop, and five routes | The same | As strict from 0.5.0 to this release. One view is excused on two added routes, and only the backup's has an open script. The open script `old_view_takes_new_system_column` now has both routes |
| `upgrade_makes_members_superusers`, `finalize_leaves_zone_index_stale` | A full stop, and restores too | The same | Stricter |
| `a_release_is_skipped_only_by_a_full_stop` | Checks the active and the finalized version, and `finalize` | They now differ | Stricter |
| `commit_awaiting_slot_stops_notifications`, `slot_outgrows_memory_budget` | One more insert | Without it, the new code would not meet the trigger | As strict |
| `open_blocks_keep_old_catalogs` (new, then edited) | Every round keeps a catalog, and the cursors are gone | It passed on 0.6.0 | Stricter. It no longer tries the bound on cursors. It now asserts that each long comment is accepted |
| `rows/tests/rows/cluster.rs`, `lg_rows::Config::tiny` | Hosts still write version 5, and flushes have no limit on segments | To keep the tests' former files | As strict |
| `slow_migration_breaks_archives_chain` | `follow` is paused over the commit, and a second change and follower come first | Both could shorten the time | Stricter |
| `restored_rows_never_reach_subscriber`, `test_generated_replication.py`, `subscriber.py`, `promises/power.py` | An error no longer passes, and a copied disk is not synced | Their bugs are fixed | Stricter |
| Scripts that now share a cluster | Six nodes. Some have 256 MiB for the default, or lose `--threads 1` | Time | As strict. None injects a fault or measures memory |
| `formats/make`, `formats.rs`, `oracle/routine.rs`, five scripts' formatting | More data and checks, or none | Version 6's archive | As strict. No unit test in `src` lost a check |
| The tests of `lg-rows`, and three of `lg-tablet` | They start their hosts at version 5 explicitly | The oldest version became 6 | As strict: the assertions are unchanged |
| `two_restarts_make_restore_by_date_lack_commits`, `test_a_late_sync_does_not_time_out_a_notifying_commit` (both new) | The first requires the refusal's words, and the second that the notification arrives | Any failed restore passed, and the second asserted nothing | Stricter |

`jitter_evicts_each_successor` failed once in the whole check, with a broken connection. Three open scripts gave their lab the same name, and one ran beside it in another lane.
Two such scripts side by side repeat that. A lab's name now has a hash of its script's, and no check has changed.

## Changes with quicker verdicts and columns without a lease

A model that had not written these changes judged them by reading. Only `do_nothing_outlasts_lock_timeout` and the libraries' tests were run for this review.

| Test | What changed | Why | Verdict |
|---|---|---|---|
| `do_nothing_outlasts_lock_timeout` | One link is cut, where the holder's node was paused | A verdict now frees the row, so the insert rightly succeeds | As strict. The limits are the same, and it ends after 0.6 s, not 0.1 s, so the question still goes unanswered |
| `moves_prolong_dead_gateways_locks` | Nothing | A verdict now ends the lock, whatever a move does | **Weaker: it cannot fail for its bug. Mended** by `moves_do_not_renew_a_silent_gateways_transaction`, which allows 3.9 s where a renewed term would take 5.9 s. No real process checks it |
| `add_column_beside_wide_write_stalls_table`, `commit_grows_with_tablets_squared`, `adding_a_column_stops_writers_tablet_by_tablet` | The `ALTER` is in a block | Alone, it no longer leases a table of 64 tablets or more | As strict for the table's lease, with the same limits. They do not bound the lone form. `lock_that_passed_deadlocks_unseen` has fewer tablets, so it keeps its trigger |
| `test_call_order.py` | Three refusals must now answer as PostgreSQL does, and eight are new | Those calls are now made in order | Stricter. No statement that had to answer may now be refused |
| Its loop that leases in parts | Four conditions, and the log is emptied before the totals | Some conditions write to the log | As strict: the former case wrote only the totals. The new ones compare rows, but not calls |
| `test_a_lease_is_renewed_past_its_term`, `Pooled.java` | Waiters take all connections during the same 10 s | They starved renewals | Stricter |
| `waiting_acquires_starve_holders_renewals`, `thin_link_is_taken_back_unhealed` | From `open/` to `long/`, unchanged | They judge by times | As strict, but the check no longer runs them. It runs the row above, and `a_link_that_is_short_of_bytes_stays_aside_until_it_heals` |
| `lost_zones_transactions_hold_rows` | Says that it needs an idle machine | It judges by 2 s | As strict, and it must now pass |
| Ten scripts from `open/` | They share a cluster of six nodes. Four had eight | Time | As strict. None injects a fault |
| `function_read_before_grant_loses_update`, `a_node_stops_going_through_one_that_is_down`, `Jdbc.java`, `test_stored_calls.py`, `test_slots_and_migrations.py` | More cases or assertions | New fixes | Stricter |
| The model in `admission/tests.rs`, the simulator's `nodes/common.rs`, the lab's `slow-node` | Helpers take more arguments | New tests use them | As strict: the old tests get the old values, and no assertion changed |
| `scripts/check` | `cluster` runs a test for every two cores, and `hosts` one for every four. More files are type-checked | A crowded host failed tests | As strict: the same tests and limits, though with less incidental load |
