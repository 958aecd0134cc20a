# What became of the leads on losses, archives and upgrades

A lead is something that a model read in the code of 0.4.0, or saw once. Each link has the cause and the test.

## Lost data and stale writes

| Lead | Outcome |
|---|---|
| A crowded log loses a load with its zone | Fixed: [crowded_log_is_lost_with_a_zone](bugs/crowded_log_is_lost_with_a_zone.md) |
| A store refuses a load's record that is sent again | Fixed: [recovery_calls_acknowledged_load_stale](bugs/recovery_calls_acknowledged_load_stale.md) |
| A twin on a copied disk lets a deposed owner answer | Fixed: [replaced_store_lets_deposed_owner_answer](bugs/replaced_store_lets_deposed_owner_answer.md) |
| A copy of a cluster reaches its original | Fixed, unless its `peers` name the original: [copy_of_cluster_finds_and_stops_original](bugs/copy_of_cluster_finds_and_stops_original.md) |
| A batch passes a new unique index or `NOT NULL` | Fixed: [batch_behind_alter_overwrites_row](bugs/batch_behind_alter_overwrites_row.md) |
| Voters or a log's stores crowd one machine, and `status` is healthy | Fixed: [healthy_before_machines_are_spread](bugs/healthy_before_machines_are_spread.md) |
| A repair of two shards needs room for both | Fixed: [repair_of_two_shards_needs_room_for_both](bugs/repair_of_two_shards_needs_room_for_both.md) |
| A zone of two waits 1,800 s after one death | Fixed: [maintenance_makes_death_a_zone_outage](bugs/maintenance_makes_death_a_zone_outage.md) |
| A restore's leap is confirmed unsaved | [Harmless alone](bugs/restore_confirms_unsaved_leap.md). With lost logs it was real, and is fixed: [shared_token_falls_after_accept_loss](bugs/shared_token_falls_after_accept_loss.md) |
| An interrupted `accept-loss` skips reindexing | True by reading, for tables that only had a commit rolled back. They are now marked too: [index_shows_rows_that_were_given_up](bugs/index_shows_rows_that_were_given_up.md) |
| An S3 server ignores `If-None-Match` | Fixed: [s3_server_ignores_conditions](bugs/s3_server_ignores_conditions.md) |
| A restarted node draws an id that only silent nodes have heard | It can, but no tablet is sent one: each answers the new run first, which lifts its clock. `ids_repeat_after_restart.py` and `keyless_ids_repeat_beside_a_silent_owner.py` aim that clash, and pass. `pg_current_xact_id` lacked the rule where the catalog has several tablets. It has it now, with no script |
| Two shipments were missing on 50 machines | Cannot be proved either way, as that run's record is gone. The bench hands out ids before it sends their inserts, so a killed run leaves gaps among its last ids, which is where both lay. A run that reused the tables took every id below the highest for saved, and so had to report them. It now refuses such tables (`crates/leasegrid/tests/cluster/main_job.rs`) |

## Archives, backups, feeds and upgrades

| Lead | Outcome |
|---|---|
| `Rounds::time_at` bisects unsorted dates | Fixed with [downtime_makes_restore_lack_commits](bugs/downtime_makes_restore_lack_commits.md): it searches every stretch whose dates are out of step. No test sets a date back |
| `regclass` in a restore in place | Fixed: [restore_in_place_misreads_regclass](bugs/restore_in_place_misreads_regclass.md) |
| An archive's restore grants on `public` again | Fixed: `test_a_restore_does_not_grant_on_public_again` in `tests/clients/test_archive.py` |
| `ALTER DATABASE SET` steers a backup or `accept-loss` | Fixed: those commands connect with `Url::for_whole_cluster` |
| `follow` never refreshes its nodes | Fixed: [replaced_nodes_end_archiving](bugs/replaced_nodes_end_archiving.md) |
| `follow` undoes a `stop` | Fixed: [follow_undoes_stop_after_gap](bugs/follow_undoes_stop_after_gap.md) |
| An S3 folder's marker fails a new archive | Fixed: [s3_server_ignores_conditions](bugs/s3_server_ignores_conditions.md) |
| A feed misses a new table | Fixed: [feed_misses_new_table_after_cut](bugs/feed_misses_new_table_after_cut.md) |
| A power cut undoes `finalize` | Fixed: [finalize_is_forgotten](bugs/finalize_is_forgotten.md) |
| An unfinished restore's table can be leased | Fixed: [unfinished_restore_grants_leases](bugs/unfinished_restore_grants_leases.md) |
| `feed --once` never ends | Fixed: [feed_once_never_catches_up](bugs/feed_once_never_catches_up.md) |
| An old `follow` retries for ever | Fixed from this release on: [follow_retries_after_finalize](bugs/follow_retries_after_finalize.md) |

## What no rule can tell apart

Each has two histories that leave the same bytes wherever the program can look, and that need opposite answers.

| Bug | One history | The other | What a fix would cost |
|---|---|---|---|
| `archive_that_missed_its_stop_trusts_dates` | The cluster dies after a round. Its archive must restore with no token, as none can be had | The archive is cut off after that round, is stopped, and the clock leaps by any amount | Every restore refuses, or no stop without the archive lifts the bound. A cluster whose archive has burnt would then end its leases for good. Refusing only leaps after the stop would pass the script, but not one that leaps first |
| `four_old_devices_and_two_dead_hide_write` | Two stores are paused, the power fails, and two others stay dead. That is within the promise, so the six must answer | The four are snapshotted just after the pause, take a write with the two that die, and are put back | No cold start with two dead nodes. Counters that peers remember would not help, as the paused two hear nothing later. A seventh witness to each write would stop writes at two failures |
| `accept-loss` rolls back an acknowledged commit | The lost tablet refused its part for a stale token | It prepared, and the gateway answered and died before any other heard | Committing would be a stale write in the first. A further round before every answer would keep the survivors' half of the second, but the lost half is gone either way. The command names those keys before it asks |

## One hang is unexplained

At a load of 110, `test_two_followers_keep_one_chain` once saw no round after its second follower was killed. We guessed that the cancelled round had kept
its lease on the archive's row. It cannot: a `Holder` that is dropped unlocks, and is renewed no more. `tests/faults/long/killed_follower_holds_up_another.py` kills 360
followers at random moments while it pauses and resumes another. That one went on in each run, also with the program that had the hang's code, at a load near 100.

Four more experiments on 0.5.0's code found nothing. They called the rounds' function directly, so as to hit the few milliseconds in which it holds a lease, or paused real followers where they have a connection open:

| Experiment | Result |
|---|---|
| 8,990 rounds whose clients vanish after 0 to 60 ms, beside one that goes on | That one made 1,006 rounds, none slower than 1 s |
| 3,216 more, by the extended protocol, while random nodes pause for up to 4 s | 360 rounds, the slowest in 5.6 s |
| 20 followers paused for 35 s in the middle of a call, and then each left alone | Each made a round within 12 s |
| The test's own steps, 35 times, at a load of 100 to 130 | No wait for a round took over 10 s |

The test sees only whether any follower makes rounds, and did not keep the first one's output. So that one may have ended, or stalled, at any time after it was resumed.
It now prints each follower's exit status and output.
