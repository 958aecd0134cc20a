# Idle listeners took a node past its budget

- **Found by** a model that tested the limits of one machine.
- **Showed:** twenty listeners in open blocks took 1,200 MiB, with a budget of 256.
- **Cause:** each inbox had a limit, but none counted for the budget.
- **Fix:** a node's notifications count as one client. When that is full, the listeners furthest behind are disconnected. A listener's buffer grows only within its share.
- **Cost:** a listener may be disconnected before it is 64 MiB behind.
- **Test:** `tests/faults/fixed/idle_listeners_pass_memory_budget.py`.
