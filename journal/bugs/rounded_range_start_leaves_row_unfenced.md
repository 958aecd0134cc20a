# A range's rounded ends left rows out

- **Found by** a model that tested leases.
- **Showed:** a range from `ROW(1.496, 7)` did not cover `(1.50, 3)`. A range of dates that ends at noon lacked that day, and one of `real`s its last value.
- **Cause:** the ends were converted as stored values are.
- **Fix:** ends are compared as in `WHERE`. The start also takes in the row that it names, as before.
- **Cost:** two adjacent ranges both have the row that their common end rounds down to (`adjacent_lease_ranges_overlap`, open). Taking it from either would leave
  a row unfenced: the one that `WHERE` finds below the end, or the one that the start inserts, which 0.4.0 covered.
- **Test:** `tests/faults/fixed/rounded_range_start_leaves_row_unfenced.py` and `lease_covers_the_rows_that_its_values_mean.py`.
