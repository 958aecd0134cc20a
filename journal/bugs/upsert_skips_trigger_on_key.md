# An upsert skipped a trigger on its key

- **Found by** a model that tested functions and triggers.
- **Showed:** `SET id = excluded.id` did not fire `UPDATE OF id`.
- **Cause:** that assignment was dropped before triggers were chosen.
- **Fix:** it is dropped afterwards.
- **Cost:** none.
- **Test:** `upsert_skips_trigger_on_key.py`.
