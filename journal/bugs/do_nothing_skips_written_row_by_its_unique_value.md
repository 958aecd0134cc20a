# `DO NOTHING` skipped a written row by its unique value

- **Found by** a model that tested the fixes to table locks and `DO NOTHING`.
- **Showed:** it did not wait for a row that another had updated and then deleted, so the row was missing.
- **Cause:** it skipped a row if any one of its unique values was taken and not leased.
- **Fix:** the [fix that brought it in](waiting_do_nothing_holds_rows_that_it_skips.md) is undone.
- **Cost:** that deadlock is open again.
- **Test:** `tests/faults/fixed/do_nothing_skips_written_row_by_its_unique_value.py`.
