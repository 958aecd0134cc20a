# `DO NOTHING` outlasts `lock_timeout` (open)

- **Found by** a model that tested the fix which brought it in.
- **Shows:** by 2 s, if the node of the row's holder stalls.
- **Cause:** the question to that node is not counted. That is kept, since before it waited for every row that was only locked.
- **Test:** `tests/faults/open/do_nothing_outlasts_lock_timeout.py`.
