# A sequence could be given to a table of another owner

- **Found by** the generated test of definitions.
- **Showed:** `OWNED BY` succeeded where PostgreSQL gives `55000`, and so did a new owner for a table's sequence alone.
- **Cause:** no check.
- **Fix:** both are refused, except in a restore.
- **Cost:** none.
- **Test:** `test_generated_definitions.py`, and `test_differential_owners.py`.
- **Undone in part:** `ALTER SEQUENCE .. OWNER TO` may again part a sequence from its table's owner, which PostgreSQL refuses. It worked in 0.4.0, and `restore_changes_sequence_owner` relies on it.
