# load_makes_named_acquire_unrepeatable

**Found by** a model that tested the fixes to loads.

**Showed.** A connection loaded rows under its named range lease, and repeated the acquire. It got `55000` in place of the same token.

**Cause.** The fix of `acquire_of_loaded_key_is_not_refused` also counted keys that were loaded under an explicit lease.

**Fix.** Spans that such a lease covers are left to the check of explicit leases, as after a small write.

**Cost.** None.

**Test.** `tests/faults/fixed/load_makes_named_acquire_unrepeatable.py`.
