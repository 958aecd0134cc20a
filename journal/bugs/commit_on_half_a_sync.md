# commit_on_half_a_sync

**Found by** a model that tested clients and connectors.

**How it showed.** A pipeline committed on the first byte of a Sync that never arrived whole.

**Cause.** Only that byte was looked at.

**Fix.** The whole message must be there.

**Test.** `tests/faults/fixed/commit_on_half_a_sync.py`.
