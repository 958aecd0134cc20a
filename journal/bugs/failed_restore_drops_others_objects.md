# A failed restore dropped what others had made

- **Found by** a model that read the fix to a woken restore.
- **Showed:** views, sequences, types, defaults and foreign keys that were made during the restore were gone after it had failed. So was a table without columns in a restored database.
- **Cause:** it drops its own with `CASCADE`, and had checked only that other tables kept their number of columns.
- **Fix:** it notes every object, column, default and constraint that its first transaction makes. If its drops take any other, it rolls them back and names that one.
- **Cost:** two more reads of the catalog. Its tables then stay, unusable, for the operator to drop. Sessions in a restored database are ended either way.
- **Test:** `tests/faults/fixed/failed_restore_drops_others_objects.py`. All eight of its cases lost their object before. A model that tested the operator's tools found it too: `fixed/failed_restore_drops_others_sequences.py`.
