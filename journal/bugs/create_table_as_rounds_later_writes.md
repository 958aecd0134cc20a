# create_table_as_rounds_later_writes

**Found by** a model that tested clients and connectors.

**How it showed.** After `CREATE TABLE AS SELECT sum(price * qty), 0.0`, an UPDATE saved 0.0825 as 0.1.

**Cause.** The new columns took the precision and scale that the binder had worked out from the operands.

**Fix.** A column keeps a modifier only if it comes from a table or a cast, through subqueries, unions, grouping keys, CASE and COALESCE. A cast that changes nothing now stays in the expression to show that. Tables that were made before keep their types, since nothing records whether they were declared; `ALTER TABLE .. TYPE numeric` widens one.

**Test.** `tests/sql/modifiers.slt`.
