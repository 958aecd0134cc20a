# A restore gave one procedure another's owner

- **Found by** a model that tested backups.
- **Showed:** a role's `SECURITY DEFINER` procedure ran as a superuser afterwards.
- **Cause:** a list of types matched either a procedure's inputs or all its parameters, and the first match won.
- **Fix:** inputs decide. Outputs count only if no overload has those inputs, no mode is written, and it is no restore.
- **Cost:** none.
- **Test:** `tests/faults/fixed/restore_gives_procedure_to_administrator.py`.
