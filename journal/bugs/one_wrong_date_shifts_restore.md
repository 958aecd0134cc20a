# One node's date shifted a restore

- **Found by** a model that tested backups and archives.
- **Showed:** with the follower's node 20 s behind, `--to` restored a moment 20 s late.
- **Cause:** a round took its date from that node alone.
- **Fix:** it takes the median of the voters' dates.
- **Cost:** a round waits up to 0.5 s for a silent voter. Rounds that are already archived keep their dates.
- **Test:** `tests/faults/fixed/one_wrong_date_shifts_restore.py`.
