# sqlalchemy_cannot_reflect_views

**Found by** a model that tested clients and connectors.

**How it showed.** SQLAlchemy's `get_columns` of any view failed with 42P01.

**Cause.** Its query calls `pg_get_serial_sequence` in a subquery under a CASE, which did not guard it, and that function knew no views.

**Fix.** It gives NULL for a view's column, and [CASE guards subqueries](case_does_not_guard_subquery.md).

**Test.** `tests/sql/guards.slt`, and `tests/faults/fixed/sqlalchemy_cannot_reflect_views.py`.
