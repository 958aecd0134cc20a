# An inlined volatile function read old rows

- **Found by** a model that tested functions and triggers.
- **Showed:** `SET number = next_number()` gave three rows one number.
- **Cause:** the stable function that its body called ran at the outer statement's snapshot.
- **Fix:** a volatile function is inlined only if no call remains in it: see [inlining](../inlining.md).
- **Cost:** such a wrapper is called row by row, and is refused where other volatile calls are. Declaring it `STABLE` inlines it again.
- **Test:** `inlined_volatile_function_reads_old_rows.py`.
