# unrelated_load_fails_deferred_key

**Found by** a model that tested loads and leases.

**Showed.** A load of another table made a deferred `NOT VALID` key fail for an old orphan.

**Cause.** With any load, every orphan counted as the transaction's own.

**Fix.** It asks `written_since`, which looks in the child's loads.

**Cost.** None.

**Test.** `tests/faults/fixed/unrelated_load_fails_deferred_key.py`.
