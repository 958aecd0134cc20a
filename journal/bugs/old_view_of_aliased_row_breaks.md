# An old view of an aliased row broke

- **Found by** a model that tested the fix in `whole_row_takes_column_aliases.md`, which brought it in.
- **Showed:** views that 0.4.0 answered failed with `42703` or `42803`.
- **Cause:** their whole rows had other names for their fields.
- **Fix:** that fix was undone, and then made again so that an alias still finds its field.
- **Test:** `tests/faults/long/old_view_of_aliased_row_breaks.py`, which needs 0.4.0.
