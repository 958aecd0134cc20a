# `REVOKE` returned before an owner had heard of it

- **Found by** a model that read the code.
- **Showed:** a node that was frozen with both its clocks relies on owners to turn its old requests away. But `REVOKE` gave up on a silent owner after 3 s.
- **Fix:** a change of rights tells each node again until it answers, or the map says that it is down. A node that takes over a tablet assumes that it has missed such a change.
- **Cost:** `REVOKE` waits as long as a node is silent and not declared down. Requests of ordinary roles that are in flight to a node as it takes over a tablet may be sent again, after a check of the catalog.
- **Test:** `tests/faults/fixed/revoke_returns_before_an_owner_hears.py`. It shows the wait. No test has a frozen node and a deaf owner together.
