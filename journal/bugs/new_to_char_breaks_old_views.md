# A new `to_char` broke old views

- **Found by** a model that tested upgrades.
- **Showed:** `42725`, for a view of 0.3.0 that formats a quoted time.
- **Cause:** views keep literals without their types, and 0.4.0 added `to_char` of numbers.
- **Fix:** in views up to version 3, that literal gets its cast.
- **Cost:** as for [system columns](new_system_columns_change_old_views.md).
- **Test:** `tests/faults/long/new_to_char_breaks_old_views.py`, and `test_definitions_that_only_earlier_releases..` in
  `tests/clients/test_restore.py`.
