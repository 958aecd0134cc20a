# A view that read a function of its own rows came back unusable

- **Found by** a model that tested backups.
- **Showed:** the restore said that it could not be read.
- **Cause:** the view was made before its function existed.
- **Fix:** a backup first makes such a view of NULLs of the right types, and replaces it at the end. A backup of 0.6.0 lacks those types, so there the restore still prints the view, to be replaced.
- **Cost:** none.
- **Test:** `tests/faults/fixed/restore_breaks_view_in_cycle_with_function.py`.
