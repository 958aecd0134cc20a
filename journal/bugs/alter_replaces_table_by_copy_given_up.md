# `ALTER TABLE` replaced a table by a copy that was given up

- **Found by** a model that tested the operator's tools.
- **Showed:** after three lost disks and `accept-loss` during the copy, 4,952 of 7,000 rows were left, and the intact old storage was dropped.
- **Cause and fix:** those of [copy_commits_rows_given_up](copy_commits_rows_given_up.md).
- **Test:** `tests/faults/long/alter_replaces_table_by_copy_given_up.py`.
