# A waiting write kept a volatile function's old answer

- **Found by** a model that tested functions and triggers.
- **Showed:** two clients booked one seat with `UPDATE .. WHERE id = 1 AND is_free(id)`, and the second overwrote the first.
- **Cause:** the recheck after a wait kept any function's answer while its arguments stood, which suits only stable ones.
- **Fix:** the recheck calls a volatile function again, as PostgreSQL does. `MERGE` had the same fault, and starts again for such a row.
- **Cost:** one more call for a row that another has written since it was found.
- **Test:** `waiter_keeps_answer_of_volatile_condition.py`, and `merge_keeps_volatile_condition_after_a_wait.py` and `tests/clients/test_stored_calls.py` for the other writes.
