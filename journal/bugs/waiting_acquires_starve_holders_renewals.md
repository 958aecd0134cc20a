# A library's waiters kept its holder from renewing

- **Found by** a model that tested slots and clients.
- **Showed:** with four connections and four waiters, a healthy holder lost its lease.
- **Cause:** each acquire kept a connection for its whole wait.
- **Fix:** waiters give up their connections while a holder of their process is late. The first fix, short turns, [starved the waiters](second_lease_starves_behind_other_processes.md).
- **Cost:** a waiter that gives way loses its place.
- **Test:** `tests/clients/test_pools.py` for both libraries, and `tests/faults/long/waiting_acquires_starve_holders_renewals.py`.
