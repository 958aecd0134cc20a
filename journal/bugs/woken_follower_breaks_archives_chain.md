# A follower that woke after a prune ended the chain

- **Found by** a model that tested archives.
- **Showed:** it began a new one, though the other follower had missed nothing.
- **Cause:** its next round had been pruned, and it joined the archive's last round only if that was of a later chain.
- **Fix:** it first tries any later round, and says that moments are lost only if a new chain has begun.
- **Cost:** none.
- **Test:** `tests/faults/fixed/woken_follower_breaks_archives_chain.py`.
