# A key share showed half of what it waited for

- **Found by** a model that tested 3be5a997, which brought it in.
- **Showed:** a read behind a transfer had one new row and one old.
- **Cause:** as in `update_from_key_share_loses_update.md`.
- **Fix:** the same.
- **Cost:** the same.
- **Test:** `tests/faults/fixed/key_share_shows_half_of_what_it_waited_for.py`.
