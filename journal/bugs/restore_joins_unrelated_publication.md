# A restored table joined an unrelated publication

- **Found by** a model that tested archives.
- **Showed:** that publication's subscriber got the table's changes.
- **Cause:** any entry that many share gave way to its namesake.
- **Fix:** a publication gives way only to itself in its own cluster, or to a like one of all tables. Otherwise the restore is refused before it copies.
- **Cost:** none.
- **Test:** `tests/faults/fixed/restore_joins_unrelated_publication.py`.
