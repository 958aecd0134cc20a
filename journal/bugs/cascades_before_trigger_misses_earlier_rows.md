# A cascade's `BEFORE` trigger missed earlier rows

- **Found by** a model that tested functions and triggers.
- **Showed:** a trigger that marks an album when its last photo goes never marked it.
- **Cause:** a cascade fired all its triggers, and then wrote one batch.
- **Fix:** if its code can read, it writes each child in its parent's turn. Children whose parents trade keys still go together.
- **Cost:** a round for each such child whose keys or index entries change.
- **Test:** `cascades_before_trigger_misses_earlier_rows.py`.
