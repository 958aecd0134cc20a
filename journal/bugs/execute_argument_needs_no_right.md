# An argument of `EXECUTE` needed no right

- **Found by** a model that tested rights.
- **Showed:** `EXECUTE echo(reveal())` ran a revoked `SECURITY DEFINER` function.
- **Cause:** the arguments were bound apart from any plan, and nothing checked them.
- **Fix:** [binding and each call check `EXECUTE`](../execute-right.md), by the latest rights.
- **Cost:** None.
- **Test:** `tests/faults/fixed/execute_argument_needs_no_right.py`, `tests/clients/test_generated_rights.py`.
