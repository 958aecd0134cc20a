# upsert_after_alter_40001

**Found by** a model that tested clients and connectors.

**How it showed.** After an ALTER TABLE in its transaction, an upsert of a duplicate serial key failed with 40001 and not 23505.

**Cause.** The table was told from its indexes by id and version, and the version had been replaced.

**Fix.** Only ids are compared.

**Test.** `tests/faults/fixed/upsert_after_alter_40001.py`.
