# An index was committed though its entries were given up

- **Found by** a model that tested the operator's tools.
- **Showed:** after three lost disks and `accept-loss` during the build, reads by the index missed rows.
- **Cause and fix:** those of [copy_commits_rows_given_up](copy_commits_rows_given_up.md).
- **Test:** `tests/faults/fixed/index_commits_entries_given_up.py`.
