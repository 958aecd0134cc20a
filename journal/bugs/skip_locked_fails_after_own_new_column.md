# SKIP LOCKED failed on a column that its transaction had added

- **Found by** a model that tested migrations against PostgreSQL.
- **How it showed.** `XX000`, since the saved layout lacked that column.
- **Cause.** As in [skip_locked_skips_own_updates](skip_locked_skips_own_updates.md): the change of definition holds the rows in another mode.
- **Fix.** The same rule.
- **Cost.** None besides.
- **Test.** `tests/faults/fixed/skip_locked_fails_after_own_new_column.py`.
