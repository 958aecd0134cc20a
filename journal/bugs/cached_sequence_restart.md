# cached_sequence_restart

**Found by** a model that tested writes, indexes and definitions.

**How it showed.** A session with cached values did not wait for a restart, which then gave them out again.

**Cause.** Only a request to the counter meets its freeze.

**Fix.** Each statement that uses cached values first reads the counter's row. CACHE now saves the write, but not the round trip.

**Test.** `tests/stories/sequence_steps.story`.
