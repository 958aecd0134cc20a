# A backup waited past its snapshot's term

- **Found by** a model that tested backups and long readers.
- **Showed:** after two kills of its node, a backup waited 80 s for a frozen one, and then started again with `72000`.
- **Cause:** every broken connection doubled its patience, nothing lowered it, and owners keep the snapshot for 60 s.
- **Fix:** only silence doubles it, and each piece that is read resets it. Three silent nodes with no piece read between them still cost the snapshot, since a slow cluster needs the longer wait.
- **Test:** `tests/faults/long/backup_waits_past_its_snapshot.py`, for the kills. No test covers the reset.
