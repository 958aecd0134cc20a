# A freed value waits for another large delete (open)

- **Found by** a model that tested the fix in [large_delete_holds_up_other_unique_values](large_delete_holds_up_other_unique_values.md).
- **Shows:** a needless `40P01`, beside two open large deletes with interleaved unique values.
- **Cause:** the wait for the mark of the load that frees a value is also a wait for every other mark over it.
- **Test:** `tests/faults/open/freed_value_waits_for_other_large_delete.py`.
