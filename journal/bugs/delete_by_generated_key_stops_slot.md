# A deletion by a generated key stopped every slot

- **Found by** a model that tested slots and clients.
- **Showed:** it succeeded, and slots then failed at it with `55000` for good.
- **Cause:** one-row plans did not check the replica identity.
- **Fix:** a published table without one gets no such plan, except to insert.
- **Cost:** none for other tables.
- **Test:** `tests/faults/fixed/delete_by_generated_key_stops_slot.py`.
