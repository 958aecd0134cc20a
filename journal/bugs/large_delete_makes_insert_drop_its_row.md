# large_delete_makes_insert_drop_its_row

**Found by** a model that tested loads and leases.

**Showed.** Beside an open `DELETE` of 200,000 rows, `INSERT .. ON CONFLICT DO NOTHING` of one of their unique values saved nothing. The other way round, a load failed with `23505` for a row that was being deleted.

**Cause.** A load leased entries only as it committed, and its own check for duplicates leased nothing.

**Fix.** In a transaction block, a statement leases the unique entries that it frees before it answers. A load that finds a duplicate leases that key, and goes on if the row has gone.

**Cost.** They are too many to name, so it leases the values between them too, whose writers then wait. Having the insert wait for the entry's row instead would deadlock with the load's commit, which needs that entry.

**Test.** `tests/faults/fixed/large_delete_makes_insert_drop_its_row.py`. Its kin are in `tests/clients/test_loads.py`.
