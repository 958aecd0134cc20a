# A cascade fired another column's trigger

- **Found by** a model that tested functions and triggers.
- **Showed:** with two foreign keys to one parent, one key's `SET NULL` fired the other column's `UPDATE OF` trigger.
- **Cause:** all actions on a table shared one set of triggers, chosen by all their columns.
- **Fix:** each action binds its own.
- **Cost:** triggers are bound once for each foreign key.
- **Test:** `cascade_fires_trigger_of_other_column.py`.
