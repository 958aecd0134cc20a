# A waiting `DO NOTHING` inserted out of order

- **Found by** a model that tested the fixes to table locks and `DO NOTHING`.
- **Showed:** a later duplicate won over an earlier one.
- **Cause:** rows that were there at its start were judged after the free ones behind them.
- **Fix:** the [fix that brought it in](waiting_do_nothing_holds_rows_that_it_skips.md) is undone.
- **Cost:** that deadlock is open again.
- **Test:** `tests/faults/fixed/waiting_do_nothing_inserts_out_of_order.py`.
