# acquire_of_loaded_key_is_not_refused

**Found by** a model that tested the fixes to loads.

**Showed.** `lease_acquire` gave a token for a key that its transaction had loaded. After a small insert it fails with `55000`.

**Cause.** Nothing called `has_loaded_any`.

**Fix.** `refuse_own_leases` calls it. An owner test relied on that acquire, and now takes its lease before the load is finished.

**Cost.** None.

**Test.** `tests/faults/fixed/acquire_of_loaded_key_is_not_refused.py`.
