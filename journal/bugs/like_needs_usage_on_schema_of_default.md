# `LIKE` needed `USAGE` for a default that it copied

- **Found by** a model that tested the new checks of schemas.
- **Showed:** `LIKE .. INCLUDING DEFAULTS` failed with `42501`.
- **Cause:** it copies definitions as text, which was then checked as if written.
- **Fix:** the resolver is told which text was copied.
- **Cost:** none.
- **Test:** `tests/faults/fixed/like_needs_usage_on_schema_of_default.py`.
