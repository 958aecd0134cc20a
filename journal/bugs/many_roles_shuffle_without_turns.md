# Many roles shuffle without turns

- **Found by** a model that tested the limits on 50 machines.
- **Showed:** six large shuffles of six roles all ran at once, and so did 32. Within one role, 11 came to run at once, and ten joins finished in 330 s.
- **Cause:** each role had a line of its own, a turn lapsed after 30 s, and a new keeper knew of none that ran.
- **Fix:** [one line for the cluster](../queued-shuffles.md#one-line-and-turns-that-do-not-lapse), whose turns last until the first row.
- **Cost:** a large shuffle may now wait for other roles', and for half a second after a node has left or come back. Until `finalize`, the old lines stay.
- **Test:** `tests/faults/fixed/many_roles_shuffle_without_turns.py`, and `crates/query/src/places/turns/tests.rs`.
