# A cascade ran a trigger's condition as the deleter

- **Found by** a model that tested rights.
- **Showed:** a role's function in a `WHEN` read a private table when the administrator deleted a parent. `SET DEFAULT` also computed its default as the deleter.
- **Cause:** only the trigger's own function took the owner's role.
- **Fix:** all that an action computes runs as the child's owner (`Executor::acting_for`). Only its write does not, so that an error shows no key which the client may not read.
- **Cost:** One lookup of a role for each table that a cascade changes.
- **Test:** `tests/faults/fixed/cascade_runs_condition_as_deleter.py`, `tests/clients/test_generated_rights.py`.
