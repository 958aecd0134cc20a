# A dead voter stayed while leaders crashed

- **Cause:** each leader began the wait of 5 s again.
- **Fix:** a new leader does not wait for a voter that the map already has down. At worst it replaces one that was about to return.
- **Test:** `tests/faults/long/dead_voter_stays_while_leaders_crash.py`, and `a_dead_voter_is_replaced_though_each_leader_soon_crashes` in `crates/control`.
