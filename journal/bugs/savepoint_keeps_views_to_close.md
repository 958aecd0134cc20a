# A change to a view that was undone failed its readers

- **Found by** a model that read the code.
- **Showed:** after `ROLLBACK TO` and a query, another transaction that had read the view got `40001` at its commit.
- **Cause:** the savepoint did not restore the draft's list of views to close.
- **Fix:** it does.
- **Cost:** none.
- **Test:** `crates/leasegrid/tests/stories/migrations.story`.
