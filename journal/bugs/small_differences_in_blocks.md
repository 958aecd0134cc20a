# Small differences in PL/pgSQL

- **Found by** a model that tested functions and triggers.
- **Showed:** a handler caught the failed conversion of its own `RETURN`. `RETURN NEXT` of a NULL row gave NULL. A detail was cut at `HINT: `. `RETURNING r.*` did not see `r`. A `void` function in SQL gave `''`. `ALIAS FOR $0` gave `42P02`.
- **Cause:** each was its own oversight.
- **Fix:** all answer as PostgreSQL does, but for `$0`, which gives `0A000`.
- **Cost:** None.
- **Test:** `results_and_definitions` in `tests/clients/routine_scripts.txt`.
