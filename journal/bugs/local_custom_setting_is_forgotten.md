# A local setting was forgotten

- **Found by** a model that tested SQL against PostgreSQL.
- **Showed:** `current_setting('app.tenant')` gave `42704` after `SET LOCAL`, where PostgreSQL gives the empty string.
- **Cause:** the earlier settings were put back whole.
- **Fix:** they keep the later ones' names.
- **Cost:** None.
- **Test:** `tests/faults/fixed/local_custom_setting_is_forgotten.py`. Its siblings are in `tests/clients/test_differential_meanings.py`.
