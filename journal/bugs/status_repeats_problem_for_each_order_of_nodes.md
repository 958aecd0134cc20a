# `status` repeated a problem

- **Found by** a model that tested the console.
- **Showed:** one line for each order of the same three nodes.
- **Cause:** nodes were listed in the order of their seats.
- **Fix:** they are sorted.
- **Cost:** None.
- **Test:** `tests/faults/fixed/status_repeats_problem_for_each_order_of_nodes.py`.
