# unnamed_portal_sees_later_writes

**Found by** a model that tested clients and connectors.

**How it showed.** A suspended unnamed portal over a locking query showed its transaction's later writes.

**Cause.** Only named portals were settled before a write.

**Fix.** The unnamed one is too.

**Test.** `tests/faults/fixed/unnamed_portal_sees_later_writes.py`.
