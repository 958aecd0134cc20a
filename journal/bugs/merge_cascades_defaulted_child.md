# A child that got its default followed an earlier parent of that key

- **Found by** a model that compared foreign keys with PostgreSQL.
- **Showed:** after one `MERGE`, a child stood under a row that was never its parent.
- **Cause:** a batch's deletes ran before its updates, whatever their order.
- **Fix:** [each key has its turn](cascade_deletes_child_of_living_parent.md).
- **Cost:** none of its own.
- **Test:** `tests/faults/fixed/merge_cascades_defaulted_child.py`.
