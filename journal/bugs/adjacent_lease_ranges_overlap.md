# Adjacent lease ranges overlap (open)

- **Found by** a model that tested the fix in [rounded_range_start_leaves_row_unfenced](rounded_range_start_leaves_row_unfenced.md), which brought it in.
- **Shows:** on a `real` key, the ranges from 0.5 to 0.7 and from 0.7 to 1 wait for each other.
- **Cause:** both have the row 0.7, which is stored as 0.69999999. `WHERE k < 0.7` finds it, and `INSERT` of 0.7 makes it.
- **No fix is safe.** Each holder can reach that row with the very values of its range, so whichever range loses it has a write that no token fences.
  0.4.0 took it from the first, which was the earlier bug. Refusing that holder's write, or any start that rounds down, would fail programs that have only one range,
  such as a range of dates from `now()`. Leaving the row to whoever comes first would make a range's keys depend on the time. A wait is the least harm.
- **Test:** `tests/faults/open/adjacent_lease_ranges_overlap.py`.
