# A generated column read its function's time as UTC

- **Found by** a model that tested functions and triggers.
- **Showed:** in Tokyo the column stored false, and the same call in `RETURNING` gave true.
- **Cause:** a definition's own literals are fixed when it is made, but those of a body are not.
- **Fix:** a body with a literal that depends on the session is not immutable, so indexes and generated columns refuse it with `42P17`.
- **Cost:** such a literal needs its zone. Existing columns and indexes go on reading it as UTC.
- **Test:** `generated_column_reads_functions_time_in_utc.py`.
