# A migration waited for a paused `COPY` with the catalog in hand

- **Found by** a model that fixed another paused `COPY`.
- **Showed:** `CREATE TABLE` in another database waited without limit.
- **Cause:** a lone `COPY` had no idle limit, though a load holds a lease.
- **Fix:** past that limit it ends as soon as an owner reports that someone waits for it. Owners already say so, for the search for deadlocks.
- **Cost:** such a `COPY` is lost after 60 s by default. One that nobody waits for may still pause for good.
- **Test:** `tests/faults/fixed/migration_waits_with_catalog_for_paused_load.py`.
