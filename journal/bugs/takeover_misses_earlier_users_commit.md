# A takeover missed the earlier user's commit

- **Found by** a model that tested the core.
- **Showed:** `lease_use` returned while the earlier user's commit was on its way to another table. The new user did not see it there, and both were saved.
- **Cause:** only reads and writes of the leased keys waited for a commit that had been admitted under the lease.
- **Fix:** the takeover itself waits for it. Every takeover is the same request, also that of an acquire by name.
- **Cost:** `lease_use` waits for as long as such a commit is undecided, which is 2 s if its node has died.
- **Test:** `a_takeover_waits_for_the_earlier_users_prepare`, and `tests/faults/long/takeover_misses_earlier_users_commit.py`.
