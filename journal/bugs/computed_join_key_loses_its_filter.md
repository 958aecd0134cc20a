# A computed join key lost its filter

- **Found by** a model that tested the fix in [outer_bound_makes_rehearsed_list_fail](outer_bound_makes_rehearsed_list_fail.md), which brought it in.
- **Showed:** `22P02` from groups that nobody asked for, in a join on `lower(name)` with a constant on its other side.
- **Cause:** no test was carried over to any key whose computation may fail.
- **Fix:** it is withheld only if that computation stands above a join, beneath which it could sink. Such a join may still compute all its groups.
- **Test:** `tests/faults/fixed/computed_join_key_loses_its_filter.py`.
