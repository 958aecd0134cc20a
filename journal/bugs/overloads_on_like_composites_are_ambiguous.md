# Overloads for row types with the same fields were ambiguous

- **Found by** a model that tested functions and triggers.
- **Showed:** `SELECT noise(dogs) FROM dogs` gave `42725`.
- **Cause:** a row's type is only its fields.
- **Fix:** a table's whole row and a cast choose by the type that they name, as domains do. A variable, a column or a result still needs a cast.
- **Cost:** none.
- **Test:** `overloads_on_like_composites_are_ambiguous.py`.
