# A transaction read too few rows of a load that was given up

- **Found by** a model that tested the fixes for loads beside `accept-loss`.
- **Showed:** after `accept-loss` gave up some of its loaded rows, the transaction counted 247,264 of 300,000, with no error before its commit.
- **Cause:** a request under a layout that its transaction has yet to save named no version, and so fitted a tablet that had given up rows.
- **Fix:** it names `Layout::UNSAVED`, which fits any layout but that one. Such reads fail with `58000`.
- **Cost:** after `REINDEX` of a table that lost rows, the same transaction cannot read it until it commits.
- **Left:** `accept-loss` cannot finish that storage until the transaction ends.
- **Test:** `tests/faults/long/transaction_reads_load_given_up.py`, and `rows_that_were_given_up_are_not_missed_in_silence_under_an_unsaved_layout`.
