# A change from 1.0 to 1.00 ran no `ON UPDATE` action

- **Found by** a model that compared foreign keys with PostgreSQL.
- **Showed:** children kept the old spelling, and `RESTRICT` passed. So too for intervals and a negative zero.
- **Cause:** parents were compared by their encoded keys.
- **Fix:** they are compared by their stored values.
- **Cost:** none for integers and text.
- **Test:** `tests/faults/fixed/cascade_misses_respelled_key.py`.
