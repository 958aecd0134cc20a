# `nextval` gave an old value after `setval` had returned

- **Found by** a model that tested the core.
- **Showed** in 2 to 6% of rounds, with no fault, once the catalog had split between a busy sequence's two rows.
- **Cause.** Such a `setval` is acknowledged when both tablets have prepared. The counter went on counting in memory until the decision came.
- **Fix.** A count first waits for a prepared write of its row, as a read does. Every other request that looks at a row takes its lease or waits likewise.
- **Test.** `tests/faults/fixed/nextval_passes_finished_setval.py`.
