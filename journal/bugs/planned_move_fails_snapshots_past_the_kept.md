# A planned move failed snapshots past the 128th

- **Found by** a model that read the manual against its promises.
- **Showed:** with 140 REPEATABLE READ transactions open, stopping the owner failed some with `72000`.
- **Cause:** a tablet keeps 64 snapshots, and a move only as many again.
- **Fix:** a move keeps every snapshot whose reader is there. The 64 still bound what an ordinary flush writes, and what survives a crash.
- **Cost:** a move writes a small segment for each snapshot that sees versions of its own, and checkpoints list them all until they end.
- **Test:** `tests/faults/fixed/planned_move_fails_snapshots_past_the_kept.py`.
