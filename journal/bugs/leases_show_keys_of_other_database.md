# `leasegrid.leases` showed keys of a closed database

- **Found by** a model that tested rights.
- **Showed:** a role saw the keys of locked rows in a database that it could not connect to.
- **Cause:** only `SELECT` and the schema's `USAGE` were tested.
- **Fix:** `CONNECT` is too. `leasegrid.waits` and `leasegrid.tablets` use the same test.
- **Cost:** None.
- **Test:** `tests/faults/fixed/leases_show_keys_of_other_database.py`.
