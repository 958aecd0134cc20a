# `lastval` needed `USAGE` on a schema

- **Found by** a model that tested rights.
- **Showed:** `42501` after a default drew from a sequence in a closed schema.
- **Cause:** it was checked as if it had named the sequence.
- **Fix:** a right to the sequence itself is enough.
- **Cost:** none.
- **Test:** `tests/faults/fixed/lastval_needs_usage_on_schema.py`.
