# `accept-loss` made a role's function run as the administrator

- **Found by** a model that tested `accept-loss`.
- **Showed:** a role's `SECURITY DEFINER` trigger read a view that the role never could.
- **Cause:** only views were known to act with their owner's rights.
- **Fix:** `Catalog::acts_as_owner` matches every kind of entry. Such functions go to the role without rights, and so do tables that call any function, since a foreign key's action runs as the table's owner.
- **Cost:** none.
- **Test:** `tests/faults/fixed/accept_loss_makes_definer_trigger_superuser.py`.
