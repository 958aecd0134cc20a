# The manual's contradictions

A model read the manual of 0.4.0 for pages that disagree, and for caveats that undo a promise. Its 125 items were then read against the manual of 0.5.0.
Only those marked *tried* were run again. Related items share a row. A name in code is a file in [bugs/](bugs), or a script in `tests/faults`.

## The page was outdated or unclear, and is mended

| Item | What holds |
|---|---|
| A lookup reads rows though its index has the columns | It reads only the index (*tried*) |
| A window under `LIMIT` scans | Only in another order than the key's or an index's (*tried*) |
| Queries under views always run in the engine | They can be lookups (*tried*) |
| A query that loses a worker fails | It first runs again |
| Two extensions, above a table of three | Three (*tried*) |
| `ALTER SEQUENCE`, `NOT VALID` and `has_table_privilege` are not listed | They work (*tried*) |
| There is one database | That was 0.3.0 |
| A node says 16, but follows 18 | Both, and the page now says so |
| A large write has no limit | A load has none, and some forms cannot be one |
| A load outlasts another node | One that updates or deletes may get `40001` |
| `import` goes to another node | A superuser's does. Only that role can check that a listed address is of the same cluster |
| `import` reads values as `COPY` does | Except for a quoted empty field |
| `backup` refuses another release | It goes by the active version |
| `COPY` never rests under a CPU limit | It does: `copy_spends_the_cpu_quota` |
| Control is on no lease's path | Except during a move, where a renewal takes three or four round trips |
| `pg_xact_status` settles every `40003` | It needs an id that was taken first |
| One cause of `72000`, or several | A kept snapshot also ends if its reader is away |
| A dead client's row is free within 3 s | Within its lease's term |
| Three machines can lose one, but Kubernetes needs four | Three with three nodes each. The manifest has eight nodes |
| Shards are rebuilt after 5 s, or 30 minutes | The second is for a whole zone, which has no redundancy left meanwhile |
| Old disks are noticed, allowed, and forbidden | Up to two are harmless. If all go back together, nothing can notice |
| Nothing is urgent about a dead node, though a cold start waits for a voter | Its vote passes on after 5 s |
| A feed's stalled reader costs nothing; disks hold all of `keep_changes` | Once past its snapshot; within the listed limits |
| Under overload a statement fails within 20 ms | It starts by then, or is refused later |
| The help of `--zone`, `--dir` and `--url` | Three nodes a zone; eight commands take a node's directory; `feed` and `import` need no superuser |
| `archive stop` needs no cluster | It needs a superuser |

## Fixed since 0.4.0

| Item | Outcome |
|---|---|
| Tokens fall after a plain restore, or with wrong dates | It asks for the highest token, and goes by dates only if told to |
| Tokens after `accept-loss` rest on a margin | They pass the map's ceiling. The guarantees now say so |
| An archive's bound on tokens after `stop --archive-is-gone`, or after a drill | The page gives the option for each |
| After `accept-loss`, an index shows lost rows, keys stay valid over orphans, and old rights return | It fails, they become `NOT VALID`, and doubtful rights are taken away |
| A killed restore leaves part of its tables | They cannot be used. Only rows that 0.2.0 blanked are still left out, with an error |
| A member without its zone turns zones off; a crowded log is lost with a zone | `restart_without_zone_turns_zones_off`, `crowded_log_is_lost_with_a_zone` |
| A full disk counts as a copy of the map | `full_disks_pass_for_copies` |
| A batch loses part of its term; a move fails it, or REPEATABLE READ | `large_batch_loses_part_of_its_term`, `batch_fails_when_its_tablet_moves`, `move_after_flush_fails_repeatable_read` |
| A stale holder keeps index entries | `stale_holder_keeps_entries_that_it_read` |
| A SERIALIZABLE subquery ignores `NOWAIT` | `serializable_subquery_ignores_nowait` |
| A third hung disk stays `up` | It is set aside if six are left |
| Views leave out a silent node | With a warning: `activity_leaves_out_silent_node_unsaid` |
| A leased parent admits children; a cascade misses its statement's child | `leased_parent_for_update_admits_children`, `cascade_misses_child_of_its_own_statement` |
| `23505` for a value that a large change frees | The insert waits |
| A join on `BETWEEN` hides an error | `null_bound_hides_error_of_other_bound` |
| A replaced view's rows commit | The change and the writer wait for each other |
| `CREATE TABLE AS` drops domains and precisions | It keeps them, but for `create_table_as_drops_domain_that_rejects_null` |
| `pg_catalog` comes first; a cursor's sequence; the database `postgres`; other locales | Refused; `cursor_keeps_sequence_named_by_text`; read-only; refused |
| Statements that PostgreSQL rejects | `accepts_what_postgresql_rejects` |
| An interrupted `import` hides loaded files | It names them |
| A dump with `require_lease`, or by a reader | `dump_of_table_that_requires_leases_does_not_restore`, `reader_cannot_run_pg_dump` |
| Leases outlast `REVOKE`; types need no `USAGE`; `information_schema` shows all | Renewing needs `UPDATE`, types need `USAGE`, and it filters |
| Logins and proofs are not bound to TLS; shared keys; an old password's sessions | `rsa_pss_has_no_channel_binding`, `proof_to_backup_can_be_relayed`, `shared_key_outlives_removal`, `old_password_keeps_its_sessions` |
| A paused `COPY` holds up definitions; stalled readers hold all query memory | The first times out, and a queued query starts after 30 s |
| `--cursor-file` loses what is in the pipe | It waits for its reader |
| No alert for a dead `follow`, or a dead cluster | Both have one. Three metrics that need judgment have none |
| `--to` is off by seconds; `prune` keeps a damaged backup | By 3 s at most, or it refuses; it refuses |
| Each container counts as a machine | The image needs the setting |
| A new leader begins the hour again | `new_leader_begins_the_hour_again` |
| An idle snapshot holds up a drain, and its segments are not repaired | `idle_snapshot_holds_up_drain`, `segments_of_kept_snapshot_are_not_repaired` |
| `ROLLBACK TO` keeps leases | `rollback_to_keeps_leases_after_definition` |
| An old `bpchar` drops spaces | `old_bpchar_column_still_drops_spaces` |
| `remove --no-wait` and the disk | The page waits for `removed` |

## The stronger statement is not yet true

[The known issues](../docs/known-issues.md) say which of these still stand.

| Item | Script |
|---|---|
| A partial partition settles, but not if a firewall refuses connections (*tried*) | `refusing_firewall_gets_no_detour` |
| Renewals miss 200 ms on 200 machines, on starved nodes, on long links and past the peak | `renewals_past_the_peak` |
| A locking subquery that no row reaches | `acting_statement_locks_before_its_branch` |
| Needless `40001` at REPEATABLE READ or in a `FETCH` | `scattered_writes_fail_repeatable_read` |
| Memory grew in the soak; [stalls](long-stalls.md); 2 s after a zone's loss on real machines; 40 TB is extrapolated; the 10,000-lease pause on four cores | None: these are measurements |

## Limits that the manual states, and that contradict nothing

| Item | Why it stays |
|---|---|
| A renewal waits behind its connection's statement | The protocol answers in order. A second connection does not wait |
| A write after its acquire's error; a `WHERE` that picks an acquire's keys | `late_write_after_failed_acquire`. A lease is on keys, whatever their rows hold |
| A spare takes a stale write | The other stores refuse it, and recovery asks them |
| Unrelated commits within the clocks' skew | `later_commit_seen_first` |
| Rot is unknown for up to a week | `rot_unknown_until_read` |
| A cold start waits for a dead voter; a late node has a newer map | Either may have the only current map |
| Three losses among 200 nodes; `accept-loss` rolls back undecided commits, and frees advisory locks | They are past the promise of two. The command names those keys |
| Explicit leases are not searched for deadlocks | Each wait for one has a limit |
| `NOWAIT` waits beside a large commit or a frozen node | Failing would call a free row taken: `large_commit_holds_rows_between`, `nowait_after_gateway_freezes` |
| Memory that no budget counts | The limit on the process covers it |
| A write is kept after `40003` | No commit can be atomic with its reply |
| A whole range takes in later rows, and a recheck may start again | That equals a later start |
| `SKIP LOCKED` passes changed rows | They were held while it ran |
| Plain reads pass `ACCESS EXCLUSIVE` | They read a snapshot, and a writer that relied on one fails |
| Sums of floats vary | As in PostgreSQL's parallel plans |
| Views of 0.1.0 lose `COLLATE`; old `DESC` indexes ascend | No row changes: `old_views_lose_collate` |
| Members see a role's sessions; a dropped column's data stays | As in PostgreSQL |
| `SELECT` reads a feed's deleted rows | That is what `keep_changes` keeps |
| An index build leases its table at its end | Writers pass between its tries |
| A second try keeps its sequence values, but not behind a table lock | That lock's holder may have used them: `batch_behind_lock_table_repeats_serial` |
| `follow` loses moments after an hour away | It says which, and `--keep-minutes` sets the hour |
