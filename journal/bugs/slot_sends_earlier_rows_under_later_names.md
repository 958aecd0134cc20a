# Rows came under names that their transaction gave later

- **Found by** a model that tested slots beside migrations.
- **Showed:** after a swap of names, a row went to the subscriber's other table, or had its values exchanged.
- **Cause:** all of a commit's rows were sent in the shape after it.
- **Fix:** the marker's note has the shape of the last write.
- **Cost:** a transaction that writes both before and after a change of name is refused.
- **Test:** `tests/faults/fixed/slot_sends_earlier_rows_under_later_names.py`, and `tests/clients/test_slots_and_migrations.py`.
