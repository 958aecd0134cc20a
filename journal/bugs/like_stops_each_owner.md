# like_stops_each_owner

**Found by** a model that tested limits and rights.

**How it showed.** A one-row `UPDATE` with a hundred `LIKE`s on a row of 1 MB silenced its owner, was sent to the next, and so on until the cluster stopped.

**Cause.** An owner ran every expression but those on a list of slow calls, on its core thread, with no bound.

**Fix.** The list now names what may run there: steps whose time is proportional to their operands (`value/src/cost.rs`). The owner also weighs each value as it computes, and past 1 MiB declines the statement. It saves that refusal, and the session runs the statement as a transaction.

**Cost.** A one-row write with `LIKE`, JSON or a rarer function takes one more round trip, and shares no fsync. One that is declined takes two more, and queues for its row again.

**Test.** `tests/cluster/costly.rs`, `an_owner_declines_long_work_and_large_answers` and `only_simple_steps_may_run_on_a_shared_thread`.
