# A bad date in an unused `WITH` query was accepted

- **Found by** a model that tested upgrades and backups.
- **Showed:** no error.
- **Cause:** only the session can tell whether a date is bad, and only dates that reached the plan were put to it.
- **Fix:** the binder lists those that it could not read, and all are tried.
- **Cost:** none.
- **Test:** `dates.slt`.
