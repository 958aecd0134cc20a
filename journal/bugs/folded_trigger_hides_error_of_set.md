# A folded trigger hid the error of the `SET` that it replaced

- **Found by** a model that tested functions and triggers.
- **Showed:** an update whose own `SET version = ..` divided by zero succeeded.
- **Cause:** folding dropped the replaced expression.
- **Fix:** one that may fail is still computed, so the update stays folded.
- **Cost:** computing that expression.
- **Test:** `folded_trigger_hides_error_of_set.py`.
