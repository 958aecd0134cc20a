# A restore used up a bounded sequence

- **Found by** a model that tested the fixes to restores.
- **Showed:** 700 of 1,088 values were drawn in a rush. After a restore of that moment, the live sequence gave 1088. So did a restored copy.
- **Cause:** a busy counter's row runs ahead by as much as it has counted, and the archive has the row. A live sequence was moved on to it, in case a `setval` to the same value as before had put it behind.
- **Fix:** a sequence of under 262,144 values never runs ahead, so a crash skips none of it either. And a restore in place leaves the live one alone if the cluster's kept changes show no `setval` since that moment.
- **Cost:** each draw from a short sequence is a commit. A long one, or one in an archive of 0.4.0, can still skip up to 16,384 values in a copy, or once those changes have expired.
- **Test:** `tests/faults/fixed/restore_uses_up_bounded_sequence.py`.
