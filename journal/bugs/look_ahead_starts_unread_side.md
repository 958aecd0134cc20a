# Looking ahead started a side of a union that nobody read

- **Found by** a model that tested the fix in [union_in_turn_exhausts_memory](union_in_turn_exhausts_memory.md).
- **Showed:** where a side's last row met the `LIMIT`, the next side ran all the same, and its `22012` failed the statement.
- **Cause:** each operator asks for more rows while its batch is small, and so came to the next side before the limit saw the row.
- **Fix:** an operator does not look ahead if it streams the rows of a union at the gateway.
- **Cost:** small batches above such a union are not joined.
- **Test:** `tests/faults/fixed/look_ahead_starts_unread_side.py`.
