# A cast to a domain failed a whole restore

- **Found by** a model that tested backups and archives.
- **Showed:** a generated column or index cast to a domain that had gained a check. `restore` failed with `23514`.
- **Cause:** domains got their rules before the rows were loaded.
- **Fix:** a restore's `COPY` ignores those rules. Adding them afterwards [let clients break them](restore_lets_rows_break_their_domain.md).
- **Cost:** none.
- **Test:** `tests/faults/fixed/domain_cast_fails_whole_restore.py`, and `test_rules_that_rows_do_not_obey..` in `tests/clients/test_restore.py`.
