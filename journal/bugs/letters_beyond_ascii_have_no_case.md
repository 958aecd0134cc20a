# Letters beyond ASCII had no case

- **Showed:** `ILIKE 'müller'` missed `MÜLLER`, and a unique `lower(name)` admitted both, unlike in most PostgreSQL databases.
- **Cause:** every database had the locale `C`.
- **Fix:** new ones have `C.UTF-8`. See [unicode-case](../unicode-case.md).
- **Test:** `test_letters.py` and `skipped_release_changes_nothing_before_finalize.py`.
