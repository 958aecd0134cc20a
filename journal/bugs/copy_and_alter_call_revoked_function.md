# `COPY` and `ALTER TABLE` called a revoked function

- **Found by** a model that tested rights.
- **Showed:** a role got the result of a revoked `SECURITY DEFINER` function through a temporary table's default, `ADD COLUMN` or `USING`.
- **Cause:** only planned statements had their list of functions checked.
- **Fix:** [binding and each call check `EXECUTE`](../execute-right.md).
- **Cost:** One test of a grant for each call that is not inlined.
- **Test:** `tests/faults/fixed/copy_and_alter_call_revoked_function.py`, `tests/clients/test_generated_rights.py`.
