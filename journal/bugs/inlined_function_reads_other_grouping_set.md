# Part of an inlined body was taken for a grouping set's key

- **Found by** a model that tested functions and triggers.
- **Showed:** under `GROUPING SETS ((age), (age / 10))`, `band(age)` called a patient of 71 an adult.
- **Cause:** `age / 10` within the body matched the other set's key, which was NULL.
- **Fix:** beside grouping sets, each argument is wrapped in a form that only this function's calls have: see [inlining](../inlining.md).
- **Cost:** a constant test for each argument there.
- **Test:** `inlined_function_reads_other_grouping_set.py`.
