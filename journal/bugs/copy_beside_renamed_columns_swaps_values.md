# A COPY beside renamed columns saved values in each other's place

- **Found by** a model that tested migrations beside writes.
- **How it showed.** Two columns swapped names while a `COPY` without a list received its rows. Both succeeded, and every row had those values exchanged.
- **Cause.** The `COPY` was planned again by its columns' names alone.
- **Fix.** Each name must also have kept its place, or the `COPY` fails with `40001`.
- **Cost.** A `COPY` with a list fails too, though it could have gone by the new names.
- **Test.** `tests/faults/fixed/copy_beside_renamed_columns_swaps_values.py`.
