# A role could hold up the writers of a table that it may only read

- **Found by** a model that tested the fix in [serializable_reader_leases.md](serializable_reader_leases.md).
- **Showed:** a role that may insert into one table read another at SERIALIZABLE, and left its transaction open. That table's writers waited for ever.
- **Cause:** such reads take shared leases, whatever the role's rights.
- **Fix:** an owner already tells a gateway whom others wait for, and now also in which table. If the role may neither update nor delete there,
  the gateway gives up the transaction's leases 2 s later. It then fails as after any lost lease, so it stays serializable.
- **Cost:** a long SERIALIZABLE transaction of such a role fails with `40001` if those tables are written, where it used to stop their writers.
  A role that keeps trying can still delay them, by 2 s each time.
- **Test:** `lost_rights.story`, and `serializable_writer_leases_other_tables.py`.
