# A restore changed a sequence's owner

- **Found by** a model that tested the operator's tools.
- **How it showed.** A serial column's sequence came back with its table's owner.
- **Cause.** The table's owner was set after the sequence's, and took the sequence along.
- **Fix.** `restore` runs the statements on sequences last, so existing backups gain too.
- **Cost.** None.
- **Test.** `tests/faults/fixed/restore_changes_sequence_owner.py`.
