# With many tablets, `accept-loss` could not be used

- **Found by** a model that tested control.
- **How it showed.** With 60 tablets a node and writes in flight, every run failed with "tablets cannot say what they have lost".
- **Cause.** A tablet that is stuck on a write can say so only in a new epoch. Control regroups 16 tablets of an owner at a time, and counted those that can never open among them.
- **Fix.** A tablet that has stalled without opening takes up no turn.
- **Cost.** None.
- **Test.** `tablets_that_cannot_open_keep_no_other_from_a_new_group` in `crates/control/tests/plane/balancing.rs`.
