# A SERIALIZABLE read changed with a definition

- **Found by** a model that tested transactions beside changes of definition. 0.2.0 has it too.
- **Showed:** a transaction read a view twice, got two answers, and committed. So did one whose table was swapped after a lookup that found no index entry.
- **Cause:** it counted on its leases to keep changes out. Replacing a view takes none of them, and a rename takes none in an index.
- **Fix:** it remembers what those names meant. Each later statement, and the commit if it has written, fails with `40001` if one has changed. PostgreSQL makes the change wait instead.
- **Test:** `tests/faults/fixed/serializable_read_changes_with_definition.py`.
