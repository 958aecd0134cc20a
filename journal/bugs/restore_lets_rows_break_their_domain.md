# During a restore, rows could break their domain

- **Found by** a model that tested the operator's tools.
- **Showed:** a client's table took -5 and NULL for a restored domain that forbids both, and kept them.
- **Cause:** the fix to [domain_cast_fails_whole_restore](domain_cast_fails_whole_restore.md) gave domains their rules only after the rows.
- **Fix:** domains have their rules from the start. Only the restore's own `COPY` is planned without them.
- **Cost:** a node of 0.4.0 still applies them to casts, as it always did.
- **Test:** `tests/faults/fixed/restore_lets_rows_break_their_domain.py`.
