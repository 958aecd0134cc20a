# `remove` waited for a transaction without a word

- **Found by** a model that tested long readers.
- **Showed:** `leasegrid remove` did not return while an idle REPEATABLE READ transaction was open, and neither it nor `status` said why.
- **Cause:** the segments that only an old snapshot reads are not moved, so their stores must stay. Owners reported those stores just like the others.
- **Fix:** they report them apart. `status` has a note for such a node, and `drain` and `remove` print it, with how to end the session. The wait itself stays:
  going on would cost the snapshot its redundancy, and after three removals its rows.
- **Test:** `tests/faults/fixed/remove_waits_without_a_word.py`.
