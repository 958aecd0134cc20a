# `date_trunc` in `BST` was an hour off in a London session

- **Found by** a model that tested upgrades and backups.
- **Showed:** a winter day began at 23:00.
- **Cause:** `BST` was taken for a fixed offset. It was London's standard time too for some years, so to PostgreSQL it stands for the zone.
- **Fix:** summer time is part of an abbreviation's meaning.
- **Cost:** none.
- **Test:** `dates.slt`.
