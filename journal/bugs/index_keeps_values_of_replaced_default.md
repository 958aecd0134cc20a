# An index kept the values of a replaced function that a default called

- **Found by** a model that tested rights and limits.
- **Showed:** `WHERE price(n) = 30` returned a row whose price was 45.
- **Cause:** only functions that an index named itself were kept from being replaced.
- **Fix:** every edit binds the calls that it touches again, also through defaults, and fails if a stored value would change: see [stored
  calls](../stored-calls.md).
- **Cost:** none.
- **Test:** `index_keeps_values_of_replaced_default.py`.
