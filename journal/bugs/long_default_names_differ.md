# Long default names were shortened otherwise than in PostgreSQL

- **Found by** a model that tested slots and clients.
- **Showed:** `DROP CONSTRAINT IF EXISTS` with PostgreSQL's name left a cascading foreign key in force.
- **Cause:** the joined name was cut at its end.
- **Fix:** `default_names` cuts the longer of the table's name and the columns' names, for every kind of default name.
- **Cost:** objects that exist keep their names, so a script that spells an earlier release's long default name must change before it runs on a new database.
- **Test:** `tests/faults/fixed/long_default_names_differ.py`.
