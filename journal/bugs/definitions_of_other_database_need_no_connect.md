# Another database's definitions could be read by their numbers

- **Found by** a model that tested rights.
- **Showed:** `pg_get_functiondef`, `pg_get_viewdef` and `obj_description` answered for a database that the role could not connect to. A parameter of its enum showed the labels.
- **Cause:** a number was looked up in the whole cluster's catalog.
- **Fix:** each number that a client gives passes `Catalog::hides`. Only a superuser sees past it.
- **Cost:** None.
- **Test:** `tests/faults/fixed/definitions_of_other_database_need_no_connect.py`.
