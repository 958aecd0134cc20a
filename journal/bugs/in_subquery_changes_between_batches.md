# An `IN` subquery changed between batches

- **Found by** a model that tested the fixes to subqueries' errors and order, which brought it in. No release has it.
- **Showed:** "delete all but one row of each kind", by `NOT IN (SELECT DISTINCT ON ..)` over a sorted view, deleted every row of 157 kinds in 1,000.
- **Cause:** a guarded subquery runs again for each batch of outer rows. A `LIMIT`, `DISTINCT ON` or window with ties then chose other rows each time.
- **Fix** (`query/src/operator/choices.rs`): a part that chooses, and reads nothing of the outer row, runs once and is held. One whose choice is made for each outer row's own partition still runs for that row.
- **Cost:** those rows are held in the gateway's memory.
- **Test:** `tests/faults/fixed/in_subquery_changes_between_batches.py`.
