# Two releases of a range both said false

- **Found by** a model that tested the fix in [release_of_a_range_says_false](release_of_a_range_says_false.md).
- **Showed:** two connections released one live range at once, by keys in different tablets. It ended, and both were told that it had ended already.
- **Cause:** each ended its own tablet's part, and then found the other's ended.
- **Fix:** a release whose answer reaches the client ends at once only what lies wholly in one tablet. For a wider range it asks all tablets whether
  it is live, then ends the first tablet's part, and then the rest. Only the call that ended the first part says true, or counts it.
  No call ends any part before the first is gone, unless the range was lost already.
- **Cost:** such a release takes four rounds, where it took one or two. If one of the range's tablets is down, the others keep their parts until it is back or the term ends.
- **Tests:** `tests/faults/fixed/two_releases_of_a_range_both_say_false.py`, and `just_one_of_two_releases_says_that_a_range_was_live` in `tablet/tests/owner/ranges.rs`.
