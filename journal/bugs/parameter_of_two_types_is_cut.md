# parameter_of_two_types_is_cut

**Found by** a model that tested clients and connectors.

**How it showed.** `(day, at) VALUES ($1, $1)` saved midnight in `at`.

**Cause.** A use that would deduce another type cast from the first one.

**Fix.** It fails with 42P08, as in PostgreSQL, unless both types are integers or both are text, where nothing is lost.

**Test.** `tests/sql/parameters.slt`.
