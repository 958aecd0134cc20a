# A `COPY` was answered before its commit failed

- **Found by** a model that tested loads through drivers.
- **Showed:** outside a block, a `COPY` by the extended protocol got its tag and then the error of its commit. tokio-postgres returns at the
  tag, and so reported rows that were never saved.
- **Cause:** a statement committed before its tag only if its Sync had arrived when it began. That of a `COPY` comes after the data, and any
  other can be late.
- **Fix:** a statement that leaves an implicit transaction with leases waits for the next message. If that is a Sync, it commits first.
- **Cost:** none. The tag was not sent before that message anyway.
- **Test:** `tests/faults/fixed/copy_is_confirmed_before_its_commit_fails.py`, and `late_sync_lets_tag_precede_commit.py` beside it.
