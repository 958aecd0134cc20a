# `lastval` needs `USAGE` on a schema (open)

- **Found by** a model that tested rights.
- **Shows:** `42501` after a default drew from a sequence in a closed schema.
- **Cause:** it was checked as if it had named the sequence.
- **No fix was tried.**
- **Test:** `tests/faults/open/lastval_needs_usage_on_schema.py`.
