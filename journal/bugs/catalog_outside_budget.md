# catalog_outside_budget

**Found by** a model that tested limits and rights.

**How it showed.** Views or passwords of any size made every node hold many times its budget.

**Cause.** Definitions had no limit.

**Fix.** All tables' and views' definitions may have 32 MiB, and a password 4 KiB. Only writing checks this, and a restore does not, so old catalogs open.

**Test.** `tests/faults/fixed/catalog_outside_budget.py`.
