# `count(DISTINCT ..)` beside a list without `DISTINCT` does not spill

- **Found by** a model that tested the fix in [distinct_beside_list_does_not_spill](distinct_beside_list_does_not_spill.md).
- **Showed:** `53200` for `count(DISTINCT s), array_agg(k) FILTER (..)` over 600,000 rows, though each alone works.
- **Cause:** `DISTINCT` spills by becoming a grouping, and a list cannot pass through that: it needs its repeats and its rows' order.
- **Fix** (`part_from_lists`): in a total, such lists and the other calls each get a run of the input, on one snapshot.
- **Cost:** that input is read twice. One that could differ the second time, as by `random()` or a `LIMIT`, still stays in memory.
- **Rejected:** the list could be made in the grouping's one group whose values are all NULL. But a grouping that spills would then hold that group's copy of every row, and sharing it out would lose the list's order, which turns an error into a wrong answer.
- **Test:** `tests/faults/fixed/distinct_beside_plain_list_does_not_spill.py`.
