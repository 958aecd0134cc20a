# The checks did not install pgbouncer

- **Found by** `scripts/check` on a new machine.
- **Showed:** `failed_discard_leaves_session_to_next_client` could not start its pool.
- **Cause:** pgbouncer had only ever been installed by hand.
- **Fix:** `scripts/install-test-tools` installs it.
- **Test:** that script.
