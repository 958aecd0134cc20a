# A view of 0.1.0 rounded its `RANGE` offset

- **Found by** a model that tested the fix in [old_views_fail_after_upgrade](old_views_fail_after_upgrade.md).
- **Showed:** `RANGE 1.5 PRECEDING` over integers took two rows before.
- **Cause:** the older rule cast the offset to the key's type.
- **Fix:** it computes the frame in `numeric`.
- **Cost:** none.
- **Test:** `tests/faults/long/old_view_rounds_its_range_offset.py` and `older_rules.slt`.
