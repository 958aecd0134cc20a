# A drain crowded machines for good

- **Found by** a model that tested the operator's tools.
- **How it showed.** Three of eight machines were drained and put back. `status` was healthy with no note, and losing
  two machines lost rows.
- **Cause.** The drain put two shards of a segment on one machine, and nothing spread them again.
- **Fix.** That of [segments_stay_on_few_machines](segments_stay_on_few_machines.md).
- **Cost.** Shards are copied back after such a drain.
- **Test.** `two_machines_may_be_lost_after_a_drain_or_an_outage_has_ended` in `crates/rows/tests/rows/machines.rs`.
