# A second publication changed what a backlog sent

- **Found by** a model that tested slots and clients.
- **Showed:** a lagging slot sent deletions that no publication had wanted at their commit.
- **Cause:** a stream used the present operations of all its publications.
- **Fix:** each counts from the time at which the table joined it.
- **Cost:** none.
- **Test:** `tests/faults/fixed/later_publication_sends_earlier_deletions.py`.
