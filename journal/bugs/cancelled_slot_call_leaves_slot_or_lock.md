# A cancelled call left a slot, or its lock

- **Found by** a model that tested slots beside migrations.
- **Showed:** a slot existed after its creation had failed with `57014`. After a cancelled drop, others got `55006` until that connection ended.
- **Cause:** both cleaned up after an error, but a cancel drops their futures.
- **Fix:** a guard removes an unfinished slot. A drop runs in a task of its own, which always frees its lock. Taking the lock before that task left a grant that was on its way.
- **Cost:** a drop that is cancelled late may have taken place. An unfinished slot goes just after the answer, and not before it, as `tests/faults/open/cancelled_slot_outlives_its_error.py` shows.
- **Test:** `tests/faults/fixed/cancelled_slot_call_leaves_slot_or_lock.py`.
