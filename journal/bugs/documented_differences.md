# Differences from PostgreSQL that the manual admitted

- **Found by** a model that read the manual.
- **Showed:** eight kinds of expression gave another answer than PostgreSQL 18.
- **Cause:** each had its own.
- **Fix:** each has its own.
  - A `char` that is merged with another length has the type `Padded`, whose values keep spaces that do not compare. Changing how `char(n)` is held would have changed keys and segments.
  - A constant that fails is computed while the outermost query is bound. The check stops wherever PostgreSQL might drop the branch, since a false error is worse than a missing one.
  - A date that no timestamp holds compares as beyond them all.
  - Packed times and days of the year carry over, and a clock replaces a later fraction of a day.
  - A path through `json` follows every copy of a key.
  - `pg_typeof` gives a `regtype`. It still passes for text, as programs for 0.2.0 expect.
  - The binder's own functions, such as `mean`, and operators in quotes can no longer be called.
  - Still open: a stored `bpchar` of no length, failing constants in subqueries, and a failing subquery in a branch that never runs.
- **Cost:** an expression with a merged `char` does not run at a row's owner. Queries carry new types, within wire version 4.
- **Test:** `tests/faults/fixed/documented_differences.py`, `merged_chars.slt`, `failing_constants.slt`, `dates.slt`, `type_names.slt`, and the end of `crates/bind/tests/answers.txt`. `tests/faults/open/remaining_value_differences.py` has the rest.
