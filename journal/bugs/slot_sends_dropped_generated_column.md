# A lagging slot sent a generated column that had been dropped

- **Found by** a model that reviewed replication.
- **Showed:** earlier rows came with that column.
- **Cause:** shapes did not say which columns are generated, so the present catalog did.
- **Fix:** they say so.
- **Cost:** shapes that 0.6.0 saved still lack it.
- **Test:** `tests/faults/fixed/slot_sends_dropped_generated_column.py`.
