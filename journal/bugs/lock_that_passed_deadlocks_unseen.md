# A table lock that had been let past another deadlocked for good

- **Found by** a model that tested a random mix of row locks, ranges and `LOCK TABLE`. No release has it.
- **Showed:** a lock passed an `ALTER TABLE` in one tablet, and waited in the next for a writer, which then wanted a row of the first. All three waited for ever.
- **Cause:** the lock's reservation kept the place that it had got by passing. Whoever was let past later got a place behind that, and so went on waiting.
- **Fix:** such a reservation moves to the place of an upgrade that has just arrived. That is ahead of all that it has passed, and behind any later passer.
  Having passers ignore every reservation would not do: a displaced one would take its place back at once, and two locks could do that in turn for ever.
- **Tests:** `tests/faults/fixed/lock_that_passed_deadlocks_unseen.py`, and `a_place_that_was_won_by_passing_is_kept_until_another_passes_it` in `lease/tests/stories.rs`.
