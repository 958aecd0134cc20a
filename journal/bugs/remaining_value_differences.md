# Four values and errors differed from PostgreSQL's

- **Found by** a model that tested SQL against PostgreSQL.
- **Showed:** a `bpchar` column dropped trailing spaces. A failing constant went unnoticed in subqueries, views and aggregates, and for other types than numbers. A subquery failed in a branch that never ran. A column made from `pg_typeof` was `text`.
- **Cause:** tables could not have the two types that expressions had. Constants were checked while the outermost query was bound, when it was not known which inner columns are read. An uncorrelated subquery is a join, which runs whatever the rows are.
- **Fix:** new columns have those types; older ones keep theirs. Constants are checked over the whole bound plan, and a failure travels with its column. A subquery in a branch is tried first, and its error is raised where its result is read. An older view with a failing constant is wrapped, and works as it did.
- **Cost:** such a subquery runs twice, if it computes anything. It is tried after the other stages, since a read before their leases would end in `40001` (`calls.story`). A statement with a slow constant is bound twice. A `bpchar` column is held packed, so its scans are slower.
- **Test:** `tests/faults/fixed/remaining_value_differences.py`; `constants_within.slt`, `unreached_subqueries.slt` and `loose_chars.slt`; `test_odd_schemas_are_restored`.
- **What is left:** a subquery that locks or acts cannot be run twice, and so still fails early. So may a correlated one, which as a join computes on all rows of its table (`tests/faults/open/subquery_fails_before_its_branch.py`). Sums of floats have no one answer in PostgreSQL either.
