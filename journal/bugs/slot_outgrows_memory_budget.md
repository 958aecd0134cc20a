# A slot built all of a transaction's messages at once

- **Found by** a model that tested the limits of one machine.
- **Showed:** 50,000 short rows with long defaults took 800 MB.
- **Cause:** only transactions with over 8 MiB of stored rows went piece by piece.
- **Fix:** all do.
- **Cost:** none.
- **Test:** `tests/faults/fixed/slot_outgrows_memory_budget.py`.
