# A rolled-back type's oid went to another type

- **Found by** a model that tested clients and catalogs.
- **Showed:** asyncpg decoded an array as the enum that had had its oid.
- **Cause:** objects are numbered by the catalog's version, which a rollback forgets.
- **Fix:** a new type first commits its numbers to a row of their own, apart from its transaction, and the version leaps past that row's. A mark in each node's memory would have missed other nodes. Raising the version at a rollback would have missed a dead node's, and made every node read the catalog again.
- **Cost:** one more commit for each `CREATE TYPE` and `CREATE DOMAIN`, from `finalize` on. Other objects' oids can still be given again. No driver decodes by those.
- **Test:** `tests/faults/fixed/rolled_back_oid_is_given_again.py`, and `tests/clients/test_differential_types.py`.
