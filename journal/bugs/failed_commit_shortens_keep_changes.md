# A failed commit shortened keep_changes

- **Found by** a model that tested change feeds.
- **Showed:** the catalog said an hour, and a reader 20 s behind got `72000`.
- **Cause:** tablets were told the new time before the commit.
- **Fix:** before it they are told the longer of the two, and the shorter only after it.
- **Cost:** if the node dies in between, changes are kept for the longer time until the table is next altered.
- **Test:** `tests/faults/fixed/failed_commit_shortens_keep_changes.py`.
