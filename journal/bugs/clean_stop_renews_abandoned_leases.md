# A clean stop gave abandoned leases a new term

- **Found by** a model that tested the fix in [renewals_wait_for_a_move](renewals_wait_for_a_move.md).
- **Showed:** a lease of 12 s that nobody renewed lasted 20 s if its owner got `SIGTERM`.
- **Cause:** the node left as soon as its tablets had other owners, so those could not ask which leases it had renewed.
- **Fix:** it stays until they have opened, and 250 ms more. A successor that asks later still gives every lease a full term.
- **Cost:** a stop takes that much longer, and up to its 20 s limit if a successor cannot open.
- **Test:** `tests/faults/long/clean_stop_renews_abandoned_leases.py`.
