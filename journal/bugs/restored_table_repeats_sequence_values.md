# A restored table drew from a namesake of its sequence

- **Found by** a model that tested backups and archives.
- **Showed:** the next insert got 1, where the rows had 1 to 100.
- **Cause:** a sequence that the table did not own gave way to any other of its name.
- **Fix:** the restore refuses unless that one counts the same way and is at least as far. A private copy would have parted tables that share a
  sequence.
- **Cost:** none.
- **Test:** `tests/faults/fixed/restored_table_repeats_sequence_values.py`.
