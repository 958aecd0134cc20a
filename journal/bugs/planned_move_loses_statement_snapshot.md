# A planned move lost a statement's snapshot

- **Found by** a model that followed what [planned_move_loses_young_snapshot](planned_move_loses_young_snapshot.md) had left.
- **Showed:** of 60 READ COMMITTED cursors that were opened while their table's owner was stopped with SIGTERM, four or five failed with `72000`. They had sent rows, so could not start again.
- **Cause:** a gateway pins a statement's snapshot only at its next tick. A move flushed past it, and then kept only the snapshots that it had heard of.
- **Fix:** an owner notes when it was last asked for the time. A move waits until 350 ms after that, or after its last flush if that is earlier, before it chooses what to keep.
  Pinning at once would cost every statement a message, and let those that have ended take the places of live ones.
- **Cost:** a tablet on which snapshots are being taken moves up to 350 ms later. It serves meanwhile, but writers may add only 2 MiB, as during the flush.
- **What is left:** a gateway whose pin is over 100 ms late, as when it is paused.
- **Test:** `tests/faults/fixed/planned_move_loses_statement_snapshot.py`, and `a_move_waits_for_the_gateways_next_tick` in `crates/tablet/tests/owner/kept.rs`.
