# A default needed `USAGE` on its sequence's schema

- **Found by** a model that tested privileges.
- **Showed:** an insert failed with `42501`.
- **Cause:** `nextval` checked the schema as for a written name.
- **Fix:** a role that may use a definition which names the sequence needs only the right to the sequence. It may then also call `nextval` by name, which PostgreSQL allows only by number.
- **Cost:** none.
- **Test:** `tests/faults/fixed/default_needs_usage_on_schema_of_its_sequence.py`.
