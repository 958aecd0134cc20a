# A slow batch of leases fails when its tablet moves (open)

- **Found by** a model that tested what [batch_outruns_its_own_tokens](batch_outruns_its_own_tokens.md) left.
- **Shows:** 24,000 keys over a link of 10 Mbit/s fail with `40001`, with no rival, if the owner is drained between two parts. That is at REPEATABLE READ, where the node does not try again.
- **Cause,** by reading: all tokens are drawn before the first part. Only the old owner knows that more parts are to come, so the new one sets its floor a second
  behind its clock, above the tokens of the rest.
- **No fix was tried.** A move could hand over the batches that hold the floor down. A checkpoint before the first part is a second way in, which the test does not take.
- **Test:** `tests/faults/open/batch_fails_when_its_tablet_moves.py`.
