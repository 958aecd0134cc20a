# Many kept snapshots are lost to heavy writes

- **Found by** a model that tested backups and long readers.
- **Showed:** about half of 60 kept snapshots of one tablet failed with `72000` beside heavy writes on nodes of 128 MiB. Four survive. No row was wrong.
- **Cause,** by reading: a flush freezes four first. The others live in flushed memtables until their turn, and a node that is short of memory drops those.
- **Not fixed,** and not tried for lack of time. Freezing all first would hold writers for up to 64 flushes, and they give up after seconds. The snapshots should share one run, with a small run of differences for each.
- **Test:** `tests/faults/open/many_kept_snapshots_are_lost_to_writes.py`.
