# A dump made `char(1)` of `bpchar`

- **Found by** a model that tested `pg_dump`.
- **Showed:** the dump's `COPY` failed.
- **Cause:** `format_type` said `character` for a modifier of -1.
- **Fix:** it says `bpchar` then, and `character` only for NULL.
- **Cost:** none.
- **Test:** `tests/faults/fixed/dump_makes_char_1_of_bpchar.py`.
