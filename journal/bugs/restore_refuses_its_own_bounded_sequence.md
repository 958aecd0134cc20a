# A restore refused its own bounded sequence

- **Found by** a model that tested the fix which brought it in.
- **Showed:** `archive restore --table` called an untouched `smallint` sequence another.
- **Cause:** its archived row runs ahead, and so may lie past its end.
- **Fix:** that alone is no reason to refuse.
- **Cost:** none. For a row just within its end, see [restore_uses_up_bounded_sequence](restore_uses_up_bounded_sequence.md).
- **Test:** `tests/faults/fixed/restore_refuses_its_own_bounded_sequence.py`.
