# Relation messages lacked a time's precision

- **Found by** a model that tested slots and clients.
- **Showed:** Debezium gave `timestamp(3)` in microseconds, and in its snapshot in milliseconds.
- **Cause:** shapes left the precision out.
- **Fix:** `Column::in_shape` names every field.
- **Cost:** shapes that 0.6.0 saved still lack it.
- **Test:** `tests/faults/fixed/slot_loses_time_precision.py`.
