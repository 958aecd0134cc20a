# A `CHECK` may take the name of a `NOT NULL` constraint (open)

- **Found by** a model that tested earlier changes.
- **Showed:** `ADD CONSTRAINT needed CHECK ..` is accepted after `CONSTRAINT needed NOT NULL`, where PostgreSQL 18 gives `42710`.
- **Cause:** the catalog does not hold such names. A fix must add them to it and to backups, and has not been tried.
- **Test:** `tests/faults/open/check_takes_name_of_not_null.py`.
