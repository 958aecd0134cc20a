# `ROLLBACK TO` made a transaction lose the catalog

- **Found by** the generated test of definitions.
- **Showed:** a transaction made a temporary table, a savepoint, and then a lasting table, which it undid. Its next statement failed with `40001`, since another had defined something in between.
- **Cause:** the savepoint brought back the draft's old base, from which a draft that holds the catalog may not move.
- **Fix:** the restored draft is carried over what it had already taken in.
- **Cost:** none.
- **Test:** `crates/leasegrid/tests/stories/migrations.story`.
