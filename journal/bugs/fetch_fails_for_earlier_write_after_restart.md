# A `FETCH` failed for an earlier write after a restart

- **Found by** a model that tested the third design in [cursor_hides_write_from_holder](cursor_hides_write_from_holder.md).
- **Showed:** a needless `40001` under a lease, in the first seconds after a node started.
- **Cause:** a cursor counted as showing the writes up to its node's clock before it ran, and a restarted node's clock is 3 s ahead of that.
- **Fix:** it has the time of the snapshot that it really took.
- **Cost:** none. A cursor that leases its rows, by locking or at SERIALIZABLE, still goes by its node's clock.
- **Test:** `tests/faults/fixed/fetch_fails_for_write_before_its_snapshot.py`, which delays the snapshot. The first script, now in `tests/faults/long`,
  passed four runs of four on 0.4.0, whose clocks all leap as a node joins.
