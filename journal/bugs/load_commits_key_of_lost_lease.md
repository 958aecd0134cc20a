# load_commits_key_of_lost_lease

**Found by** a model that tested loads and leases.

**Showed.** A transaction loaded a key, acquired it, lost that lease, and still committed.

**Cause.** Leases were checked only as rows were added.

**Fix.** At its commit a load applies the rules of a write to each lease that its connection then has on its keys. An acquire of a loaded key is refused, as after a small insert.

**Cost.** None.

**Test.** `tests/faults/fixed/load_commits_key_of_lost_lease.py`.
