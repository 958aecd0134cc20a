# A restore read every view by the first database's locale

- **Found by** a model that tested backups.
- **Showed:** a view of a database with the locale `C` came back unusable.
- **Cause:** only tables' expressions go by their own database, and the restore's session is in the first.
- **Fix:** a restore makes views and domains from within their database, if that has another locale.
- **Cost:** none.
- **Test:** `tests/faults/fixed/restore_reads_views_by_first_databases_locale.py`.
