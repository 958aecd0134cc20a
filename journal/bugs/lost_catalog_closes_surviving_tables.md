# A lost catalog closed tables that had lost nothing

- **Found by** a model that tested the known bugs.
- **Showed.** Three lost disks took the catalog's log. No table could be read again, and `accept-loss` refused to go on.
- **Cause.** Definitions were kept only in the catalog, which is coded 4+2 like any table.
- **Fix.** Each node of the catalog's group keeps the definitions whole in a file, and `accept-loss` writes the catalog anew from the latest.
  Until then a catalog that has given up rows cannot be read, or it would pass for a new one, whose first change deletes all storage.
  A lost counter is put at its sequence's end, since any other place might repeat a value.
- **Cost.** After each change, eight nodes read the definitions and sync a file. On a busy machine the median of 300
  `CREATE VIEW` went from 11 to 31 ms, and of `CREATE TABLE` from 29 to 57 ms.
- **What remains.** A change that was under way at the loss, or that every copy was over 400 ms late for, can be missing. It is [named](accept_loss_names_missed_grants.md).
- **Tests.** `tests/faults/fixed/lost_catalog_closes_surviving_tables.py`, and for lost segments `members::a_reopened_table_keeps_its_definition`.
