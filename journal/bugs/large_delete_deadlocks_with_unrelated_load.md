# large_delete_deadlocks_with_unrelated_load

**Found by** a model that tested the fixes to loads.

**Showed.** A large `DELETE` in a transaction block failed at `COMMIT` with `40P01`, beside a load that shared no key or value with it.

**Cause.** Since the fix of `large_delete_makes_insert_drop_its_row`, the delete holds gaps of a unique index before it has the table's gate. The load held the gate and waited for those gaps.

**Fix.** A wait behind the gate is the one that loses a deadlock. Its load gives up what its commit has leased, and waits in front of the gate. Taking the gate at the end of the `DELETE` instead would make unrelated deletes wait for each other's transactions.

**Cost.** None. Until an upgrade is finalized, only a transaction that has nothing but loads can step back.

**Test.** `tests/faults/fixed/large_delete_deadlocks_with_unrelated_load.py`.
