# A copy sent all rows again without a truncation

- **Found by** a model that tested slots and clients.
- **Showed:** where truncations were not published, `ALTER TYPE` doubled a subscriber's rows.
- **Cause:** the reader could not tell a copy from a truncation, and filtered its two halves apart.
- **Fix:** the marker's note tells them apart. A copy is sent whole, or not at all.
- **Cost:** a copy at REPEATABLE READ is refused under such a publication.
- **Test:** `tests/faults/fixed/table_copy_doubles_subscribers_rows.py`, and `tests/clients/test_slots_and_migrations.py`.
