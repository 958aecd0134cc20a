# A portal showed a batch that was sent after its Bind

- **Found by** a model that tested clients and the wire protocol.
- **Showed:** a count of 3, where PostgreSQL has 1.
- **Cause:** a batch could begin at a Parse, while the portal was still to be opened.
- **Fix:** no batch begins until it is.
- **Cost:** none otherwise.
- **Test:** `tests/faults/fixed/portal_sees_later_batch.py`.
