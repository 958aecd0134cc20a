# Under `COPY` a volatile default missed earlier rows

- **Found by** a model that tested functions and triggers.
- **Showed:** all rows got the same `max(number) + 1`.
- **Cause:** `COPY` computed a whole batch of defaults before it wrote.
- **Fix:** it goes row by row once a default has read the table. One that first does so after the first row is refused.
- **Cost:** such a `COPY` is no load.
- **Test:** `copy_default_misses_earlier_rows.py`.
