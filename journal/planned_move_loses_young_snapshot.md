# A planned move loses a young snapshot

- **Found by** a model that tested backups and long readers.
- **Showed:** a transaction that had scanned a table failed with `72000` when the table was written and its owner stopped with SIGTERM, all within 3 s. No row was wrong.
- **Cause:** `Snapshots::carry` leaves out pins that have planned a scan and are not kept yet, and the flush before a move passes them.
- **Not fixed,** and not tried for lack of time. Every finished scan leaves such a pin for a term, so carrying or freezing them all would slow each move of a scanned tablet. The owner needs to learn which readers are still there.
- **Test:** `tests/faults/open/planned_move_loses_young_snapshot.py`.
