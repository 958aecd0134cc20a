# `UPDATE OF` a generated column did not fire

- **Found by** a model that tested functions and triggers.
- **Showed:** an outbox missed changes that a `BEFORE` trigger or a cascade made to the column's input.
- **Cause:** each kind of write chose triggers by its own list of columns.
- **Fix:** `Namespace::triggers` adds the generated columns itself, by PostgreSQL's rule.
- **Cost:** none.
- **Test:** `update_of_generated_column_does_not_fire.py`.
