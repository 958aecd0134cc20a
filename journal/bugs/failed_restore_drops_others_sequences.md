# A failed restore dropped other people's sequences

- **Found by** a model that tested the operator's tools.
- **Showed:** an interrupted restore dropped sequences and materialized views that clients had made in its schemas, and a live table's default with them.
- **Cause:** it looked only for others' tables before it dropped those schemas with `CASCADE`.
- **Fix and cost:** as for [failed_restore_drops_others_objects](failed_restore_drops_others_objects.md).
- **Test:** `tests/faults/fixed/failed_restore_drops_others_sequences.py`.
