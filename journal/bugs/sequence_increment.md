# sequence_increment

**Found by** a model that tested writes, indexes and definitions.

**How it showed.** After `INCREMENT BY 50` the next value was still one old step on, and the largest bigint was never given.

**Cause.** A counter holds the next value, which does not say what the last was.

**Fix.** A second row notes where `setval` put the counter, and whether that value counts as given; the catalog's format is 3. A change of step or limits freezes the counter and starts a new one from where it stood, so callers wait for it, as in PostgreSQL. For older catalogs, see `upgraded_sequence_steps_back.md`.

**Test.** `tests/stories/sequence_steps.story`.
