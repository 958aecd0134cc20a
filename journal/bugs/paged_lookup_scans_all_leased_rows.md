# A paged lookup scanned all leased rows

- **Found by** a model that tested the second design in [cursor_hides_write_from_holder](cursor_hides_write_from_holder.md), which brought it in.
- **Showed:** a one-row read with a row limit took 31 to 191 ms beside a lease on 99,000 rows.
- **Cause:** that same snapshot compared all leased keys.
- **Fix:** as in [cursor_relies_on_lease_of_row_it_never_reads](cursor_relies_on_lease_of_row_it_never_reads.md).
- **Test:** `tests/faults/long/paged_lookup_scans_all_leased_rows.py`.
