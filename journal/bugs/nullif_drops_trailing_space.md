# nullif dropped trailing spaces

- **Found by** a model that reviewed earlier fixes and tested beside them.
- **Showed:** `nullif(varchar, char)` returned its first argument without them, as it did a literal.
- **Cause:** the argument was cast to the type that it is compared as, which holds no trailing spaces.
- **Fix:** it is cast to the `bpchar` that keeps them.
- **Test:** `loose_chars.slt`.
