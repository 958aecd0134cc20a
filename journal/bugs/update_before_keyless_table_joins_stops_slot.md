# An update before a table without a key joined stopped every slot

- **Found by** a model that tested slots beside migrations.
- **Showed:** it committed, and slots then failed at it with `55000` for good.
- **Cause:** a table's changes begin with the whole commit by which it joins, but only later statements are checked.
- **Fix:** the marker's note says so, and the reader leaves such changes out, as PostgreSQL does. Writes beside a `publish` that is changed and changed back are refused.
- **Cost:** one more past shape for such a table.
- **Test:** `tests/faults/fixed/update_before_keyless_table_joins_stops_slot.py`, and `tests/clients/test_slots_and_migrations.py`.
