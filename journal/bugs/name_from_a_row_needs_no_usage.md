# A name from a row needs no `USAGE` (now the rule)

- **Found by** a model that tested rights.
- **Shows:** `SELECT to_regclass(name) FROM names` answers for a closed schema. It tells nothing that `pg_class` does not.
- **Cause:** no such name is checked, since some are [computed before their guard](computed_name_is_checked_before_its_guard.md).
- **Tried, in b0d1bf06:** checking it wherever nothing later can leave its row out. That [failed ordinary catalog queries](unused_computed_name_needs_usage.md), and was undone.
- **Outcome:** the manual says that looking up a name needs no right.
- **Test:** `tests/faults/fixed/computed_name_gives_no_access.py`.
