# A SERIALIZABLE read deadlocked with a large `DELETE`

- **Found by** a model that tested the fix in [large_delete_holds_up_other_unique_values](large_delete_holds_up_other_unique_values.md), which brought it in.
- **Showed:** `40P01` at the delete's commit.
- **Cause:** the mark let a reader share an entry, which it kept while it waited for the row.
- **Fix:** an owner has a shared request wait for such a mark first.
- **Cost:** those readers also wait for the values in between.
- **Test:** `tests/faults/fixed/serializable_read_deadlocks_large_delete.py`.
