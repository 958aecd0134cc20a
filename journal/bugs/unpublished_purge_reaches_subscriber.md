# Deletions were sent that `publish` had left out at the time

- **Found by** a model that tested slots beside migrations.
- **Showed:** a transaction turned deletions off, purged, and turned them on again. The subscriber lost those rows.
- **Cause:** the commit compared the operations only before and after.
- **Fix:** the draft notes each change, and writes beside one are refused.
- **Cost:** such a purge takes three transactions.
- **Test:** `tests/faults/fixed/unpublished_purge_reaches_subscriber.py`.
