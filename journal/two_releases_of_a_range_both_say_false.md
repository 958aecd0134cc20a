# Two releases of a range both say false (open)

- **Found by** a model that tested the fix in [release_of_a_range_says_false](release_of_a_range_says_false.md).
- **Shows:** two connections release one live range at once, by keys in different tablets. It ends, and both are told that it had ended already.
- **Cause,** by reading: each ends its own tablet's part, and then finds the other's ended.
- **No fix was tried.** The range's first tablet could decide the answer.
- **Test:** `tests/faults/open/two_releases_of_a_range_both_say_false.py`.
