# Sessions outlasted their password

- **Found by** a model that checked the manual against its promises.
- **Showed:** after the steps for a stolen machine, a session from the old password made a role.
- **Cause:** a reload changed only what later logins needed.
- **Fix:** it ends the administrator's sessions. A login is checked again as its session is added, under a lock that the reload takes too.
- **Cost:** an application that logs in as `leasegrid` is cut off. Other roles' sessions outlast a new password, as in PostgreSQL.
- **Test:** `tests/faults/fixed/old_password_keeps_its_sessions.py`.
