# Moves prolong a dead gateway's locks (open)

- **Found by** a model that tested locks.
- **Shows:** a row stays locked for as long as its tablet moves every few seconds.
- **Cause:** each new owner gives a transaction a full term.
- **Test:** `tests/faults/open/moves_prolong_dead_gateways_locks.py`.
