# load_of_freed_key_doubles_row_by_index

**Found by** a model that tested loads and leases.

**Showed.** After a load of keys that had been deleted since the snapshot, reads through an index gave rows twice, or rows that failed the condition. At READ COMMITTED a rival's entry for a loaded key did the same.

**Cause.** A load leases no key before its commit. So nothing noted that it had filled a freed one, and nothing kept rivals out.

**Fix.** At REPEATABLE READ it also compares its keys with the snapshot, and the transaction scans if they meet. After any load of new keys, index reads of that table fetch each row, and give way to a scan if one disagrees with its entry.

**Cost.** A second comparison for such a load, and no reads of an index alone after a load in the same transaction.

**Test.** `tests/faults/fixed/load_of_freed_key_doubles_row_by_index.py`. Its kin are in `tests/clients/test_loads.py`.
