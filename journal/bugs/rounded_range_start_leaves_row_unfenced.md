# A range's rounded ends left rows out

- **Found by** a model that tested leases.
- **Showed:** a range from `ROW(1.496, 7)` did not cover `(1.50, 3)`. A range of dates that ends at noon lacked that day, and one of `real`s its last value.
- **Cause:** the ends were converted as stored values are.
- **Fix:** ends are compared as in `WHERE`. The start also takes in the row that it names, as before.
- **Cost:** none.
- **Test:** `tests/faults/fixed/rounded_range_start_leaves_row_unfenced.py` and `lease_covers_the_rows_that_its_values_mean.py`.
