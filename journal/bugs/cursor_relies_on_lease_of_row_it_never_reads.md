# A cursor relied on a lease of a row that it never read

- **Found by** a model that tested the second design in [cursor_hides_write_from_holder](cursor_hides_write_from_holder.md), which brought it in.
- **Showed:** `55L01` at a lookup by index, or at `COMMIT`, for a lost lease on another row.
- **Cause:** the snapshot that was taken for every cursor checked the leases of all that the engine might read.
- **Fix:** a cursor runs as any query does. What it has read is noted afterwards.
- **Test:** `tests/faults/fixed/cursor_relies_on_lease_of_row_it_never_reads.py`.
