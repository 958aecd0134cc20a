# A guarded list exhausts the gateway (open)

This is what the fix in [list_behind_or_exhausts_gateway](list_behind_or_exhausts_gateway.md) left. That file says who found it, what causes it and why it stays.

- **Test:** `tests/faults/open/guarded_list_exhausts_gateway.py`.
