# waiter_misses_shifted_row

**Found by** a model that tested writes, indexes and definitions.

**How it showed.** After a transaction shifted keys and refilled the first, a waiting DELETE left out a row that had matched throughout.

**Cause.** The waiter started again only if its watched columns differed, and the new row looked the same.

**Fix.** It starts again whenever keys have moved and any row that it leased was written since it began.

**Test.** `tests/stories/changed_under_waiters.story`.
