# A restore changed the values of a materialized view over a function

- **Found by** a model that tested backups and archives.
- **Showed:** its timestamps came back as dates.
- **Cause:** nothing tied the view to the columns of the function's row type, so one was altered beneath it.
- **Fix:** an edit that would change such a view's columns fails: see [stored calls](../stored-calls.md).
- **Cost:** none.
- **Test:** `restore_changes_materialized_views_values.py`.
