# A change of a unique column deadlocked with a child's writer

- **Found by** a model that tested [the new key shares](../key-shares.md), which brought it in.
- **Showed:** `40P01` between a change of a customer's email, and a new order that then updates that customer.
- **Cause:** the change waited for key shares with its row in hand.
- **Fix:** only keys that are referred to keep key shares out, as before. Taking both leases at once was rejected, since clients that set every column would then always wait.
- **Cost:** a change of a key that is referred to can still deadlock in this way, as in 0.4.0.
- **Test:** `tests/faults/fixed/change_of_unique_column_deadlocks_with_child.py`.
