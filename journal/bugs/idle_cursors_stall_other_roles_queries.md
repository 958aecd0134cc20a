# Unread cursors stopped another role's joins

- **Showed:** with twelve cursors open on a join, another role's join had not started after 100 s.
- **Cause:** a query kept its memory until its result was read, and all roles shared one line.
- **Fix:** an unread result goes to disk once others wait, and the role that holds least is first. See [fair shares](../fair-shares.md).
- **Test:** `idle_cursors_stall_other_roles_queries.py`.
