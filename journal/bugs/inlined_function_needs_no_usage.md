# An inlined body needed no rights to its schemas

- **Found by** a model that tested rights and limits.
- **Showed:** a temporary wrapper called a `SECURITY DEFINER` function in a schema on which its role had no `USAGE`.
- **Cause:** the body was bound as if it were a stored definition, whose names need no right.
- **Fix:** a body is inlined only if the role may use all that it names. Otherwise its own call reports the lack: see [inlining](../inlining.md).
- **Cost:** none.
- **Test:** `inlined_function_needs_no_usage.py`.
