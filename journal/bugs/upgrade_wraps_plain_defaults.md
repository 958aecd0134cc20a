# An upgrade wrapped plain defaults

- **Found by** a model that tested upgrades and backups.
- **Showed:** `DEFAULT 'N'::bpchar` became `leasegrid_as_before('N'::bpchar)`.
- **Cause:** any value of that type counted as a difference.
- **Fix:** a constant without trailing spaces does not.
- **Test:** `only_what_would_change_is_wrapped` and `tests/faults/long/upgrade_wraps_plain_defaults.py`.
