# A `RETURN` body did not follow renames

- **Found by** a model that tested the fix of `return_body_reads_callers_table`.
- **Showed:** after its schema was renamed every call failed, and once another took the name it read that one's tables. A renamed table had done likewise before.
- **Cause:** the body is text, and that fix had put a schema before each name.
- **Fix:** a comment marks such a body, and each rename binds it in the old catalog and spells it for the new one. A stored definition would have needed a new format,
  and would have been lost in dumps.
- **Cost:** a rename binds all such bodies. Their tables can still be dropped.
- **Test:** `return_body_breaks_when_schema_is_renamed.py`, `return_body_reads_table_that_took_its_name.py`, and `tests/clients/test_stored_calls.py`.
