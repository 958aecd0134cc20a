# REFRESH ran its query as the caller

- **Found by** a model that tested roles and privileges.
- **Showed:** a view's owner read other roles' statements and keys after a superuser had refreshed it.
- **Cause:** only tables' privileges were checked as the owner. System views and `current_user` went by the session.
- **Fix:** the session's facts are the owner's while the query is bound and run. A guard gives the role back if the statement is cancelled.
- **Cost:** none.
- **Test:** `tests/faults/fixed/refresh_runs_as_its_caller.py` and `tests/clients/test_differential_owners.py`.
