# An inlined volatile function gave all rows one value

- **Found by** a model that tested functions and triggers.
- **Showed:** `SET token = (SELECT new_token(users.id))` gave every user the same token.
- **Cause:** inlining dropped the unread argument, so the subquery seemed to read no row, and ran once.
- **Fix:** an argument that reads a row is still computed if the body varies: see [inlining](../inlining.md).
- **Cost:** computing that argument.
- **Test:** `inlined_function_gives_all_rows_one_value.py`.
