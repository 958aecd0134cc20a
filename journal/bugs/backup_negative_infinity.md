# DuckDB misread a backup's -infinity

- **Found by** a model that tested the operator's tools.
- **How it showed.** It read as a date.
- **Cause.** The files had the least integer, where DuckDB has the negative of the greatest.
- **Fix.** Files follow DuckDB, and `restore` reads both.
- **Cost.** Backups have version 3.
- **Test.** `test_duckdb_reads_both_infinities` in `tests/clients/test_restore.py`.
