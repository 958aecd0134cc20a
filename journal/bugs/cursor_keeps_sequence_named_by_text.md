# A cursor's `nextval('s'::text)` ignored a later `search_path`

- **Found by** a model that compared cursors with PostgreSQL.
- **Showed:** the value of the sequence that the name had meant at first.
- **Cause:** any constant counted as a name that is looked up once.
- **Fix:** a name that is given as text keeps a type of its own, and is looked up at each call.
- **Cost:** none.
- **Test:** `tests/faults/fixed/cursor_keeps_sequence_named_by_text.py`.
