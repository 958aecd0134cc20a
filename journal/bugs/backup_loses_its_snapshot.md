# A long reader lost its snapshot

- **Found by** a model that reviewed the known limits.
- **Showed:** an owner died before a backup had read rows that were written since, and the backup began again. So it did when its own node died.
  A REPEATABLE READ transaction failed with `72000`.
- **Cause:** replaced versions lived only in their owner's memory, and the snapshot only in its session.
- **Fix:** a gateway asks owners to *keep* a backup's snapshot, and any other once it is 3 s old. The log names it, and each new log starts with the
  versions that it sees. Before a flush passes it, it is *frozen*: its unflushed versions become one more run on top of the segments of its time, and
  the log gets that list. Segments still have one version a key, so no scan pays. A backup whose node goes takes the snapshot over through another, and
  compares each unread table's storage and layout. After a failed read it goes on in pieces, so a table need not fit between two faults.
- **Cost:** two log entries in each tablet for a kept snapshot, and at most one more flush in each that is written meanwhile. A flush may wait for four
  of those. A tablet with a frozen snapshot does not merge. A snapshot stays for 15 s after its gateway dies, a backup's for 60 s, and for 20 s after
  the backup ends; a drain waits that long. The tablet log has two more entries.
- **What is left:** a tablet keeps 64 snapshots at most. Frozen segments are not repaired, so three disks lost for good during one backup can fail it.
- **Test:** `crates/tablet/tests/owner/kept.rs`, `long_reads_keep_their_snapshot.py` and `backup_keeps_its_snapshot.py` in `tests/faults/fixed`, and `backup_loses_its_snapshot.py` and
  `backup_outlasts_faults.py` in `tests/faults/long`.
