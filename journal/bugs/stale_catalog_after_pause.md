# stale_catalog_after_pause

**Found by** a model that tested writes, indexes and definitions.

**How it showed.** A node that was paused while a table was swapped planned from its old catalog afterwards. An UPDATE through an index found no row, and a dropped constraint still rejected rows.

**Cause.** Tablets were trusted to refuse old plans, but an index miss, a counter or a constraint meets no tablet of the table.

**Fix.** The rule for rights now holds for all roles and definitions: a node plans only from a copy that it checked within 3 s, and a change returns once every node has it or can no longer trust an old one. So changing an existing definition takes 3.4 s while a node is down. Trust ends by the monotonic or the calendar clock, whichever comes first, which covers a suspended machine.

**Test.** `tests/faults/fixed/stale_catalog_after_pause.py`.
