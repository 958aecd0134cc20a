# load_writes_under_anothers_shared_lease

**Found by** a model that tested loads and leases.

**Showed.** A transaction loaded a key, shared it, and committed. The row appeared under another client's live shared lease.

**Cause.** Leases were checked only as rows were added, and the commit passed over all that others held inside any lease of its own.

**Fix.** At its commit a load applies the rules of a write to each lease that its connection then has on its keys. An acquire of a loaded key is refused, as after a small insert.

**Cost.** None.

**Test.** `tests/faults/fixed/load_writes_under_anothers_shared_lease.py`. Its kin are in `tests/clients/test_loads.py`.
