# setval_saved_despite_40001

**Found by** a model that tested the core. One that tested clients found it too, as setval_saved_after_40001.

**How it showed.** `setval` failed with 40001, which says that nothing was saved, and had set the sequence back.

**Cause.** Every unknown outcome at a counter was reported so, which is right only where values are merely skipped.

**Fix.** `setval` reports 40003.

**Test.** `tests/faults/fixed/setval_saved_despite_40001.py`.
