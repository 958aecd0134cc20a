# A cursor drew from another sequence of the same name

- **Showed:** `nextval('s')` in a cursor followed a later `SET search_path`. A rename, or `set_config` earlier in the same select list, is the same fault.
- **Cause:** the name was looked up at each call. PostgreSQL makes a literal or a parameter into a `regclass` before the statement runs.
- **Fix:** a stream that makes calls keeps the catalog and path that it began with, and so does a statement from its first `set_config`. A literal or a parameter is looked up there.
  A computed name is still looked up at the call. `'s'::text` counts as a literal, which in PostgreSQL it does not.
- **Test:** `tests/faults/fixed/cursor_follows_later_search_path.py`.
