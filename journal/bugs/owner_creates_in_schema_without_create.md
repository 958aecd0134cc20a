# An owner took names in a schema without CREATE

- **Found by** a model that tested roles and privileges.
- **Showed:** a role renamed its table so that it hid another, and read what the administrator then inserted.
- **Cause:** renames, indexes, serial columns, replaced views and changes of owner checked only ownership.
- **Fix:** `ddl/effects.rs` looks at what any statement has changed, and asks for `CREATE` for each new relation's name and each new owner.
- **Cost:** an index is refused only after it has been built.
- **Test:** `tests/faults/fixed/owner_creates_in_schema_without_create.py` and `tests/clients/test_differential_owners.py`.
