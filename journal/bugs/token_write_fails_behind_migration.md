# A write under a token failed behind a migration

- **Found by** a model that tested migrations beside leases.
- **Showed:** `WITH held AS (SELECT lease_use(..)) UPDATE ..` waited for an `ADD COLUMN`, and then failed with `40001`, though its lease was live.
- **Cause:** a takeover cannot be undone, so its statement was never planned again.
- **Fix:** if takeovers are its only calls that act, it is, within the same transaction. Its `lease_use` then only checks that it is still the user.
  Starting the transaction again would take the lease back from a later one.
- **Cost:** none.
- **Test:** `tests/faults/fixed/token_write_fails_behind_migration.py`, and `token_write_behind_migration_yields_to_later_user.py` beside it.
