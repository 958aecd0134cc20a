# index_shows_rows_that_were_given_up

**Found by** a model that listed the promises of the manual.

**Showed.** While a lease held up the `REINDEX` of `accept-loss`, a query that read only an index showed a row that had been given up.

**Cause.** Only a tablet's owner knows that it has given up rows. The tablets of its indexes go on serving.

**Fix.** None yet. The map or the indexes' tablets would have to learn of the loss first.

**Cost.** None.

**Test.** `tests/faults/open/index_shows_rows_that_were_given_up.py`.
