# The time of the full check

**The problem.** `scripts/check` took 1,380 s on 32 cores, so most changes went in without it. It stopped at the first stage that failed, and ran without overflow checks.

## Where the time went

No stage's time had been kept. These counts are from a quick build, on a host at a load of 25 to 130.

| | |
|---|---|
| Starting six nodes | 2.3 s, and 1.5 s of CPU |
| Six idle nodes | 0.2 cores |
| 142 scripts that only send SQL, on shared clusters | 3.2 s each, and 0.4 cores while one runs |
| The 234 that shared a cluster already | 4.4 s each. One, `nested_subquery_changes_between_runs`, took a quarter of that |

So the 691 fault scripts mostly wait, and six at a time used about three cores. **Wrong guess:** that starting clusters is most of their time. Sharing saves about 330 s of
scripts' time, which was 55 s of the check's. Running 12 at once should save several times that.

## What changed

- Five lanes ran side by side, not three, and [now four](#certainty-before-speed).
  Only the unit tests and the simulator keep cores busy. The former get a third of the cores, and the latter runs under `nice`.
- The open bugs' scripts joined a lane, but for the two that fill the machine. `nice` would not tame those, since Linux shares the CPU by session first.
- Two fixed bugs' scripts that write tens of thousands of files run after the lanes. One took 35 s of its gateway's CPU, within a limit of 70 s.
- Scripts are handed out one at a time, with the quickest last.
- The build compiles all tests beside the program, and only then the program that plays the next release.
- A stage is skipped if it has passed with the same hash of the program and of the files that it may read. The hashes are in `target`, so a fresh clone has none.
- The profile `checked` adds overflow checks to our own crates. It has its own folder, so that nobody times or ships that build by mistake.

## What it takes now

Two runs on 32 otherwise nearly idle cores, with other people's crates already built. Times are in seconds.

| Fault scripts at once | Build | `faults` | `clients` | `rust` | The three stages that run alone | All after the build |
|--:|--:|--:|--:|--:|--:|--:|
| 16 | 524 | 378 | 500 | 322 | 170 | 673 |
| 12 | 401 | 434 | 421 | 279 | 157 | 594 |

So twelve it is: the clients' tests wait for one answer after another, and more scripts only slow them. Each run failed one fault script of over 730,
by [a race in the script](changed-tests.md#changes-after-a-run-on-an-idle-host). Beside builds, at a load of 300 to 570, thirteen failed.

## Certainty before speed

No run of five lanes passed whole. Each failed one or two tests of about 2,000, and never the same. Three causes were found.

- **Tests did not get equal shares.** Linux divides the cores among sessions first. Each fault script had a session, while the unit tests, the clients' tests and all their clusters had one between them.
  On one core, beside two other sessions and six spinners of its own, a thread got 3% of the time, and 0.5% in the class of a query's. In a session of its own it got 29% in either class.
  Now each cluster and each of pytest's workers has one. `nice` for `rust` lost: within a session it changes nothing for the others, and for a whole session it would starve the unit tests that use real time.
- **All clusters share one disk,** and a stall of it [cost transactions their leases](bugs/shared_disk_stall_ends_transactions.md). That is fixed, and the build's files are now synced before any cluster starts.
  Clusters in memory lost: no test would meet a real sync, or direct writes.
- **A new table moved at once.** It started on the node with fewest tablets, which is the one with the largest, and balancing by bytes then took it away. It now starts where balancing would put it.

There are four lanes now. The Rust tests' clients share the session of the unit tests, so they wait for those. By the stages' earlier times, that adds about 40 s.

## A run on a slower host

One run took 2,096 s, and failed seven fault scripts and one generated test. The Rust cluster tests took 554 s in place of 184, while stages that had ended earlier took their usual time.
**Wrong guess:** too few cores. At a load of 100 to 290, 955 of 956 fault scripts passed, and the generated test ten times of ten. The logs pointed at restarts instead, which [synced the whole file system](bugs/restart_waits_for_others_writes.md).

- With the disk frozen for up to 6 s at a time, `two_releases_of_a_range_both_say_false` gave the `55P03` that it had once given before. Moves, splits and pauses never did.
- The generated test's report was lost, and it passed with such stalls. So its cause is unknown.
- `cluster` and `hosts` now start fewer clusters at once. Each stage's line says for how long the cores were withheld and the disk stalled, and the output ends with each failure's gist.

## Finding rare failures

Three whole runs in a row passed, and a fourth on another machine failed one script. A race that loses once in a hundred runs of one script needs more runs than a whole check can give.
So we ran the fault scripts in a loop beside builds, logged each stall of the host's cores and disk, and set aside the failures that fell in a stall. Each other script then ran 20 to 200 times, with its logs kept.

| Script | Failed | Cause |
|---|---|---|
| `unnoticed_pause_keeps_old_rights` | 10 of 150; none of 256 without overflow checks | [The transport subtracted a later time from an earlier](bugs/clock_that_steps_back_aborts_node.md) |
| `lone_refresh_runs_again_after_table_lock` | Over 5% | It took asking for a lease for waiting, [as 30 others did](changed-tests.md#waiting-for-a-waiter) |
| `copied_store_lets_deposed_owner_answer` | Most runs at a load of 500 | Its acquire gave up 0.2 s after the earliest possible grant |
| The same | 1 of 48 | [Late founders lost their votes](bugs/late_founders_lose_their_votes.md), which any script that counts on the voters could meet |
| The same | Once | [An opening log named a store's old run](bugs/opening_log_waits_for_restarted_store.md) |
| `scrub_counts_old_copy` | Once, and then none of 30 | Unknown. A store counts a file whose owner does not answer in 3 s |

**Wrong guess:** that a quick build would do for this. Use the `checked` one. Past a load of about 300, disk stalls of several seconds fail any test, and teach nothing.

## Options that lost

- **A new database for each script.** The first database cannot be dropped, and scripts and commands name it. So it is emptied, and its catalogs are compared with those of the
  new cluster. If they differ, or a lease is in the way, the next script starts another. That happened after 31 of 376 scripts.
- **One run of Clippy.** With all features it does not see the code that ships.
- **Sharing for all 156 scripts that only send SQL.** Six make or name databases, and eight have settings that few others have.

## Fixes that only `long/` guards

Sixteen of its scripts bound no time closely, and passed twice in under 50 s at a load of over 100. They moved to `fixed/` unchanged. One went back, `hung_spare_holds_up_accept_loss`, since in one run of five its wiped disks lost nothing. CI still guards none of these, going by their notes in `bugs/`:

| Why | Scripts |
|---|---|
| Needs an earlier release | `feed_cursor_repeats_copy_on_older_node`, `old_backup_makes_restore_ask_for_dates`, `old_view_grouped_by_merged_column_breaks`, `old_view_of_aliased_row_breaks`, `old_view_with_using_breaks`, `older_node_and_small_dial_decline_each_other`, `removes_before_finalize_break_cursor`, `restore_before_finalize_expires_changes` |
| Bounds a time, or races with one | `clean_stop_renews_abandoned_leases`, `copy_spends_the_cpu_quota`, `queries_spend_the_cpu_quota`, `full_disk_slows_each_ddl`, `index_read_slows_with_leases_held`, `index_wait_for_memory_outlasts_lease`, `wait_for_memory_outlasts_lease`, `slow_batch_outlasts_lease`, `lock_timeout_grows_with_tablets`, `paged_lookup_scans_all_leased_rows`, `subquery_joined_to_top_rows_runs_row_by_row`, `late_reservation_holds_free_rows`, `waiters_reordered` |
| Needs special disks, links or users | `backup_refuses_a_new_volume`, `full_btrfs_stops_nodes`, `full_snapshotted_disks_stop_nodes`, `start_on_full_disk_breaks_spills`, `short_disk_stall_fails_reads`, `sort_waits_for_hung_disk`, `node_without_large_packets_gets_no_detour` |
| Long or large | `accept_loss_drops_unnamed_table`, `alter_replaces_table_by_copy_given_up`, `backup_waits_past_its_snapshot`, `keyless_ids_repeat_beside_a_silent_owner`, `moved_load_makes_worker_skip_free_row` |
