# A statement read new rows through an old view

- **Found by** a model that tested transactions beside changes of definition. 0.2.0 has it too.
- **Showed:** one transaction replaced a view and converted its table. About 5% of reads gave the new rows through the old view, and `INSERT .. SELECT` saved them.
- **Cause:** the catalog was checked before the snapshot was taken. Only tablets' layout versions tied the two together, and a view has no tablet.
  REPEATABLE READ chose its catalog before its snapshot in the same way.
- **Fix** (`sql/src/session/meanings.rs`): once a statement has its snapshot, it checks that its views and indexed tables are still those of its plan, or starts again.
  REPEATABLE READ takes the catalog that its snapshot shows. Both rest on [trust ending before a change commits](old_definition_after_new_one.md).
- **Cost:** no message, unless a change is under way.
- **Test:** `tests/faults/fixed/old_view_reads_new_rows.py`.
