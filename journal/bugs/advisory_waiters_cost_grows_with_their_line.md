# A line for an advisory lock cost its square

- **Found by** a model that tested long lines.
- **Showed:** a hand-over took 4 requests with 200 waiters, and 200 with 8,000.
- **Cause:** every waiter searched for a deadlock once a second.
- **Fix:** one that keeps no lease, lock or transaction does not. Only someone behind it in line can wait for it, so any cycle has another waiter of that line, who keeps something and searches.
- **Cost:** none.
- **Left:** waiters that keep something still search once a second.
- **Test:** `tests/faults/fixed/advisory_waiters_cost_grows_with_their_line.py`.
