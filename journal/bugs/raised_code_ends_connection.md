# Raising `25P04` ended the connection

- **Found by** a model that tested functions and triggers.
- **Showed:** a trigger could close the connection of whoever wrote its table.
- **Cause:** the codes that end a session and those that `RAISE` refuses were two lists.
- **Fix:** both use `SqlState::is_fatal`.
- **Cost:** None.
- **Test:** `tests/faults/fixed/raised_code_ends_connection.py`.
