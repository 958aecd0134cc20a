# `DEFAULT N'x'` stopped a table's inserts

- **Found by** a model that tested migrations. 0.2.0 has it too.
- **Showed:** every `INSERT` failed with `42704`.
- **Cause:** storing a default respelt its literal, with a space between it and the `N`.
- **Fix:** a literal that has its type already stays as it was written. Data and backups of 0.2.0 lose the space as they are read.
- **Tests:** `tests/faults/fixed/national_literal_in_default_stops_inserts.py`, `tests/faults/long/national_default_survives_an_upgrade.py`.
