# A lease's key was not rounded to its time's precision

- **Found by** a model that tested leases.
- **Showed:** a lease on the very value that was inserted covered no row, so the row was leased twice, and a stale holder wrote it.
- **Cause:** the key was cast to the column's type, which does not hold a time's precision.
- **Fix:** `lease_key.rs` converts a key as a write does, with all parts of the column's declaration. A gateway of 0.4.0 still has the bug until it is upgraded.
- **Cost:** none.
- **Test:** `tests/faults/fixed/lease_key_ignores_precision_of_time.py` and `lease_covers_the_rows_that_its_values_mean.py`.
