# One login's temporary objects stopped all definitions

- **Found by** a model that tested rights and limits.
- **Showed:** after it had filled the catalog with long temporary functions, nobody could make or alter a table.
- **Cause:** temporary objects counted against the one limit of 48 MiB.
- **Fix:** they have 48 MiB of their own, of which a role may take only as much as it leaves free.
- **Cost:** one role has 24 MiB for them, and a node may hold twice as many definitions as before. Once the catalog passes 24 MiB, each commit of a
  definition adds up the temporary ones.
- **Test:** `temporary_functions_stop_all_definitions.py`.
