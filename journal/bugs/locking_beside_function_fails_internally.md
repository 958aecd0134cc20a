# A lock beside a function failed with `XX000`

- **Found by** a model that tested functions and triggers.
- **Showed:** a queue's claim with a function in its condition failed with "a lock has lost its scan".
- **Cause:** the call and its scan were cut off as a stage, out of the lock's sight.
- **Fix:** the call moves above the sort where it can. Otherwise the stage passes the keys on, and the recheck comes from the uncut plan.
- **Cost:** none.
- **Test:** `locking_beside_function_fails_internally.py`.
