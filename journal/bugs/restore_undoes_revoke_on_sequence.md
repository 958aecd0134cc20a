# A restore undid a revoke on a sequence

- **Found by** a model that tested the operator's tools.
- **Showed:** a right that was revoked from a sequence's owner was back after a restore, and a grant to its table's owner was gone.
- **Cause:** the fix in [restore_changes_sequence_owner](restore_changes_sequence_owner.md) set sequences' owners last, behind the grants, whose meaning depends on the owner.
- **Fix:** all owners are set before any grant.
- **Test:** `tests/faults/fixed/restore_undoes_revoke_on_sequence.py`.
