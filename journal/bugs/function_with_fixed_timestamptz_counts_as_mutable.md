# A function with a fixed `timestamptz` could not be indexed

- **Found by** a model that tested the fix of `generated_column_reads_functions_time_in_utc`. No release had it.
- **Showed:** a body with `'infinity'` or `'2020-01-01 00:00+00'` was refused with `42P17`, and an existing index on it went unused.
- **Cause:** that fix took every `timestamptz` literal to depend on the session.
- **Fix:** one does only if another zone, order of dates or moment reads it otherwise.
- **Cost:** none.
- **Test:** `function_with_fixed_timestamptz_counts_as_mutable.py`.
