# A test in the database postgres destroyed real tables

- **Found by** a model that tested SQL against PostgreSQL.
- **Showed:** `DROP TABLE IF EXISTS orders` there dropped the table of the database `leasegrid`.
- **Cause:** the one was another name for the other.
- **Fix:** under that name a session can change only databases and roles. A separate database would have to appear in every existing catalog, backup and archive.
- **Cost:** a program that wrote through that name must name `leasegrid` instead.
- **Test:** `tests/faults/fixed/database_postgres_is_the_main_one.py` and `database_postgres_manages_others.py`.
