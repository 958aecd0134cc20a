# A write that acquired its key passed `LOCK TABLE`

- **Found by** a model that tested the core.
- **Showed:** an insert whose `lease_acquire` had waited behind a migration saved a price from before it.
- **Cause:** only the grants of transaction leases say when a table lock ended, and a write under an explicit lease asks for none.
- **Fix:** a write that has acquired leases asks one owner in each of their tables, and fails with `40001` if it was overtaken.
- **Cost:** a round for such a statement.
- **Test:** `tests/faults/fixed/acquiring_write_passes_lock_table.py`.
