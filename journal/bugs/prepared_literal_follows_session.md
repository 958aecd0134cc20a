# A prepared statement's dates followed later settings

- **Found by** a model that compared answers with PostgreSQL 18.
- **Showed:** after `SET TIME ZONE` or `SET DateStyle`, the same prepared statement saved another instant or day.
- **Cause:** plans are shared between sessions, so such a literal was left as a cast that each run computed.
- **Fix:** the literals become constants when the statement is prepared, and stay so when it is planned again. A session takes a cached plan only if it would read them alike.
- **Cost:** a text with `'now'` is planned each time that it is sent, and so is one that sessions of different zones send in turn.
- **Test:** `tests/faults/fixed/prepared_literal_follows_session.py`, and `dates.slt`.
