# `RETURN QUERY` rounded silently

- **Found by** a model that tested functions and triggers.
- **Showed:** 2.6 came back as 3 from `SETOF int`, where PostgreSQL gives `42804`.
- **Cause:** columns were converted as in an assignment.
- **Fix:** it fails with `42804` unless the conversion changes no value.
- **Cost:** A function that relied on the rounding, or on `count(*)` as an `int`, needs a cast, as in PostgreSQL.
- **Test:** `tests/faults/fixed/return_query_rounds_silently.py`, `tests/clients/routine_scripts.txt`.
