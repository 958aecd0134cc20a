# FETCH ALL under a row limit leased only the rows sent

- **Found by** a model that tested cursors through a driver.
- **How it showed.** Read a few rows at a time, `FETCH ALL` from a locking cursor left the rest free, and omitted those that its transaction then wrote.
- **Cause.** The rest of the cursor's stream was handed to the portal unread, whatever it locks or calls.
- **Fix.** A stream with effects is read to its end at once, as for `FETCH 100`.
- **Cost.** Its rows are held in memory.
- **Test.** `tests/faults/fixed/fetch_all_under_row_limit_skips_rows.py`.
