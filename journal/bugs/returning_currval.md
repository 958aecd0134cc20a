# returning_currval

**Found by** a model that tested writes, indexes and definitions.

**How it showed.** `RETURNING currval(..)` gave all rows of an INSERT the last row's value.

**Cause.** All rows drew their values before any RETURNING was computed.

**Fix.** An INSERT whose RETURNING reads a sequence goes row by row.

**Test.** `tests/stories/sequence_steps.story`.
