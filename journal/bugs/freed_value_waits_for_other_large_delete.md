# A freed value waited for another large delete

- **Found by** a model that tested the fix in [large_delete_holds_up_other_unique_values](large_delete_holds_up_other_unique_values.md).
- **Showed:** a needless `40P01`, beside two open large deletes with interleaved unique values.
- **Cause:** the wait for the mark of the load that frees a value was also a wait for every other mark over it.
- **Fix:** each such load also leases a key of its own, its beacon, which its gateway names. The writer waits for that, and for the mark only if no beacon is named or held.
- **Cost:** the index's last tablet takes part in that load's commit.
- **Test:** `tests/faults/fixed/freed_value_waits_for_other_large_delete.py`.
