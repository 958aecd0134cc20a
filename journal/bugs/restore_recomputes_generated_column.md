# A restore computed a generated column again

- **Found by** a model that tested the operator's tools.
- **Showed:** a column had been widened, which keeps its values. 1.9600 came back as 1.9627.
- **Cause:** a backup left generated columns out.
- **Fix:** a backup of version 5 has them, and a restore's `COPY` may name them.
- **Cost:** larger backups. For version 4, see [backup_before_finalize_recomputes_columns](backup_before_finalize_recomputes_columns.md).
- **Test:** `tests/faults/fixed/restore_recomputes_generated_column.py`.
