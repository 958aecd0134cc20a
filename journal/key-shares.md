# Which row `FOR KEY SHARE` shows

A key share lets others update its row, so the row that its grant brings may be newer than the statement's snapshot.

| Tried | Outcome |
|---|---|
| Always the latest row | [Half of a transfer](bugs/key_share_sees_half_a_transaction.md) |
| Always the snapshot's | It misses what a holder of `FOR UPDATE` wrote |
| Start again if any row has changed | [No end](bugs/key_share_scan_never_ends_beside_writers.md) beside a writer of new rows. Cursors had to lease ahead, and so [ran out of memory](bugs/key_share_cursor_runs_out_of_memory.md) |
| The latest, if it waited for that row | [A lost update](bugs/update_from_key_share_loses_update.md): after the first wait, that writer's other rows are free |

Each of these guessed at one fact. PostgreSQL 18 shows the latest row exactly if a writer since the snapshot had a lock that conflicts with a key share.
So owners now keep that fact: the commit time of the last such write, for each of the last 4,096 to 8,192 keys. The statement takes a real snapshot, leases a batch,
and asks (`KeyWrites`) only about the rows that differ. Its lease keeps the answer from changing.

- **Not in the grant,** since a key may have been leased by an earlier batch or statement, and every other grant would pay for the field.
- **Not in the row,** which would change the log and the segments.
- **If the owner cannot tell,** because it is new, has forgotten, or version 5 is not active yet, a statement starts again with its leases. A cursor cannot, and fails with `40001`. Showing the latest row there gave [half a transfer](bugs/skipping_key_share_cursor_sees_half_after_move.md).
- **A move, split or merge** [passes on](bugs/move_fails_locking_cursor.md) about the last thousand such writes.
- **A change of any key that could be referred to** keeps key shares out, as in PostgreSQL. Following it without holding it up [showed half of it](bugs/key_share_sees_half_a_change_of_unique_column.md).
  Waiting with the row in hand [made a deadlock](bugs/change_of_unique_column_deadlocks_with_child.md), so a writer [looks first](bugs/key_share_misses_change_of_unique_column.md).
- **A lease can be stronger than its write needed,** which [showed half a transfer](bugs/key_share_sees_half_behind_idle_delete.md). The gateway weakens those just before the commit.

**Cost:** a round for the snapshot unless it names one row, and another for each batch in which a row has changed. An owner looks at two nearly always empty trees for each row that it writes.
