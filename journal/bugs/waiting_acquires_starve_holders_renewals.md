# A library's waiters kept its holder from renewing

- **Found by** a model that tested slots and clients.
- **Showed:** with four connections and four waiters, a healthy holder lost its lease.
- **Cause:** each acquire kept a connection for its whole wait.
- **Fix:** only a process's sole lease does that. Beside others, an acquire waits in turns, with a pause in which it has no connection. The turns of all waiters come to 0.25 s, so a renewal behind any number of them is in time. Turns for all would have cost every single-threaded worker its place in the line.
- **Cost:** a waiter that takes turns can be overtaken, and is granted up to 50 ms late.
- **Test:** `tests/clients/test_pools.py` for both libraries, and `tests/faults/long/waiting_acquires_starve_holders_renewals.py`.
