# A type named `serial` failed a whole restore

- **Found by** a model that tested backups and archives.
- **Showed:** its column came back as an integer with a sequence.
- **Cause:** the script did not qualify the name.
- **Fix:** such names are qualified, also for `LIKE`. For earlier backups, a restore prefers the user's type, since no script uses the shorthand.
- **Cost:** none.
- **Test:** `tests/faults/fixed/type_named_serial_fails_whole_restore.py`.
