# A backup of 0.1.0 gave identity sequences other names

- **Found by** a model that tested upgrades and backups.
- **Showed:** a table was renamed in 0.1.0, and a new one took its name. After a restore, `orders_id_seq` was the other table's sequence.
- **Cause:** those backups' identity columns do not name their sequences, so the restore chose names afresh.
- **Fix:** it takes them from the manifest's list of sequences.
- **Cost:** none.
- **Test:** `identity_columns_get_their_sequences_names` in `crates/syntax/src/legacy_backup.rs`, and `tests/faults/long/old_backup_swaps_identity_sequences.py`.
