# A slow `ALTER TABLE` took its copy for newer than its snapshot

- **Found by** `indexes_and_snapshots.story`, on a starved host. 0.5.0 has the same code.
- **How it showed.** At REPEATABLE READ, reads of a table that the transaction had rewritten failed with `40001`, though nobody had written to it.
- **Cause.** The copy read a table of one tablet without a snapshot. Such a range is dated "now" once the clock has passed the tablet's saved ceiling, which takes up to a second after the lock.
- **Fix.** At that level the copy reads at a snapshot of its own, which waits for a ceiling (`ddl/storage.rs`).
- **Test.** `slow_alter_takes_its_copy_for_newer.py`.
