# Snapshots that had just ended displaced a live one in a move

- **Found by** a model that tested planned moves beside many short REPEATABLE READ transactions.
- **Showed:** with at most 28 snapshots live, readers failed with `72000` during a `drain`. No row was wrong.
- **Cause:** a move keeps the oldest 64, and a gateway says that one has ended only at its next tick.
- **Fix:** the wait in [planned_move_loses_statement_snapshot](planned_move_loses_statement_snapshot.md), which has the cost. By its end the owner knows which of those
  that its flush has passed are over. The others are the oldest, and so come first.
- **Test:** `tests/faults/long/ended_snapshots_displace_young_one.py`, and `a_move_waits_for_the_gateways_next_tick` in `crates/tablet/tests/owner/kept.rs`.
  The script shows the fault only where flushes are quick.
