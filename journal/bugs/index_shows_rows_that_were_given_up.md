# An index showed rows that `accept-loss` had given up

- **Found by** a model that read the code and the manual.
- **Showed:** while `REINDEX` waited for a lease, a query that read only an index returned a lost row.
- **Cause:** only the tablets that lost rows refused statements.
- **Fix:** all indexes of such a table get the same mark first, and so do tablets with a commit that will be rolled back. A second run finds those marks, so an interruption no longer skips their `REINDEX`.
- **Cost:** until `REINDEX`, writes that touch those indexes fail too, also in transactions that are open. Nodes of 0.4.0 do not take the mark, so it waits for `finalize`.
- **Test:** `tests/faults/fixed/index_shows_rows_that_were_given_up.py`.
