# A new column's foreign key went unchecked

- **Found by** a model that tested changes of definitions.
- **Showed:** `ADD shop int DEFAULT 99 REFERENCES shops, ALTER shop SET DEFAULT NULL` left orphans under a valid key.
- **Cause:** the check was left out if the column had no default at the statement's end.
- **Fix:** it is left out only if the rows were not copied, and the value that stands for a missing one is NULL too.
- **Cost:** one needless check if the same statement copies the table for another reason.
- **Test:** `new_columns_foreign_key_is_not_checked.py`.
