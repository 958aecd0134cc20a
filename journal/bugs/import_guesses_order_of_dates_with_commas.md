# import guessed the order of dates in an array with commas

- **Found by** a model that tested imports.
- **Showed:** such dates were read month first without a word.
- **Cause:** the check dropped all quotes, so the item was split.
- **Fix:** it only undoubles them.
- **Cost:** none.
- **Test:** `tests/faults/fixed/import_guesses_order_of_dates_with_commas.py`.
