# A feed spelt JSON's null and SQL's NULL alike

- **Found by** a model that replayed a feed on PostgreSQL.
- **Showed:** a copy got NULL for `'null'::jsonb`.
- **Cause:** values are as `to_json` gives them, which has one spelling for both.
- **Fix:** a line also has such a value as SQL's text, in `as_text`. That covers an array's elements too.
- **Not chosen:** giving all JSON as strings, as Debezium does, or leaving NULL's member out. Either breaks readers that never meet the case.
- **Test:** `tests/clients/test_feed.py`.
