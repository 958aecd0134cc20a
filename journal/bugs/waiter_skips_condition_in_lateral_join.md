# A waiter skipped the condition of a lateral join

- **Found by** a model that tested locking reads.
- **Showed:** a shipment at dock 2 was returned beside dock 1.
- **Cause:** a lateral row that stands for no stored rows cannot be found again, so it stayed, whatever it had been made from.
- **Fix:** if those values have changed, and the row passes its other tests, the statement starts again.
- **Cost:** a cursor fails with `40001` instead.
- **Test:** `tests/faults/fixed/waiter_skips_condition_in_lateral_join.py`, and `rechecks.story`.
