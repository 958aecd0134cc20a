# A load committed storage that `accept-loss` had given up

- **Found by** a model that tested the operator's tools.
- **Showed.** Three disks were lost during a `COPY`, a `CREATE INDEX`, or an `ALTER TABLE` that copied its table. `accept-loss` gave up part of the
  new storage, and the statement then succeeded without those rows. The `ALTER` also dropped the intact old storage.
- **Cause.** A tablet's layout is the only mark of its loss, and the statement replaced that layout unread.
- **Fix.** Once it has leased the new storage, it confirms that every tablet still has the layout that it was filled under, or fails with `40001`.
  A tablet that gives up rows hands over no transaction's lease, so a later loss fails the commit. One with a prepared layout first waits for its fate.
- **Cost.** A round trip to the new tablets for each such statement.
- **Tests.** In `tests/faults/long`: `copy_commits_rows_given_up.py`, `index_commits_entries_given_up.py` and `alter_replaces_table_by_copy_given_up.py`.
  None shows a loss between the statement and its `COMMIT`: in each try, the three lost disks had already ended the transaction's leases.
  Two tests of new layouts in `crates/tablet/tests/owner/losses.rs` do, one for each guard.
