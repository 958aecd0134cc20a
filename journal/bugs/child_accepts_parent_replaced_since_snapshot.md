# Conflicts at REPEATABLE READ committed where PostgreSQL gives `40001`

- **Found by** a model that compared conflicts at REPEATABLE READ with PostgreSQL 18. Of 987 further random stories, 13 differed on 0.5.0.
- **Showed:** four kinds.
  1. A child committed though its parent was deleted and inserted again, or another of the parent's keys had changed.
  2. A block filled a key that was freed after its snapshot. Its reads then lacked the snapshot's row, and a child found the new row as its parent.
  3. `DO NOTHING` skipped a row, by a unique value, that an open transaction had updated. PostgreSQL waits, and fails if that one commits.
  4. `SKIP LOCKED` skipped a held row that had changed since the snapshot.
- **Cause:** rows have no identity but their key, and an update that keeps a unique value leases no entry.
- **Fix:**
  1. The parent's owner is asked whether the row has had a key write since the snapshot (`check_keys_kept`). If it cannot tell, any write is a conflict.
  2. After such a refill, reads that reach the key fail with `40001` (`txn/src/refill.rs`).
  3. `DO NOTHING` first waits for the writers of the rows that it clashes with. READ COMMITTED still does not, since it skips the row either way.
  4. Skipped rows are compared with the snapshot too.
- **Not chosen:** failing the refill itself, which would refuse a blind insert that PostgreSQL commits. A time in each row version would tell parents apart exactly, but needs a new format.
- **Cost:** at REPEATABLE READ only, one more round for a child's check or for skipped rows, and up to two for `DO NOTHING` on a unique index.
- **Test:** `tests/faults/fixed/child_accepts_parent_replaced_since_snapshot.py`, `tests/clients/test_generated_snapshots.py`.
