# A database's owner could stop the administrator's commands

- **Found by** a model that read the code.
- **Showed:** after `ALTER DATABASE leasegrid SET statement_timeout = 1`, `status --url` and `backup` failed.
- **Cause:** commands shed such settings only after their first statements, and the console never did.
- **Fix:** they say at their login that they work on the whole cluster, and a superuser's session then takes none of the database's settings.
- **Cost:** none.
- **Test:** `tests/faults/fixed/database_owner_steers_commands.py`.
