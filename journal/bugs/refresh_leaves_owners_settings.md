# `REFRESH` left the owner's settings behind

- **Found by** a model that tested rights.
- **Showed:** a materialized view's function set the administrator's `search_path`, so that the next call ran a namesake as a superuser.
- **Cause:** the frame put back the role, but no settings.
- **Fix:** a refresh restores all settings. Code that runs for another role cannot set `leasegrid.restoring` or `leasegrid.database`, which go by the login.
- **Cost:** None.
- **Test:** `tests/faults/fixed/refresh_leaves_owners_settings.py`.
