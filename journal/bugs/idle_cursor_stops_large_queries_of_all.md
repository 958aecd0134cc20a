# An idle cursor held up all large queries

- **Found by** a model that tested what a reader can do to others.
- **Showed:** no answer in 68 s.
- **Cause:** the idle query had grown past half of the pool, and the next waited for a whole half.
- **Fix:** if a node has admitted no large query for 30 s, the first in line starts with what is free. A cap on growth would not help
  against two idle cursors, and would fail queries that need more than half.
- **Cost:** a query that starts so spills more, and gets `53200` if one group does not fit.
- **Test:** `tests/faults/fixed/idle_cursor_stops_large_queries_of_all.py`.
