# currval still gave another row's value

- **Found by** a model that tested the changes to sequences and portals.
- **Showed:** beside a subquery in `RETURNING`, or with `nextval` in the insert's query. A default and an outer select list had it too.
- **Cause:** each step of a statement ran over a whole batch before the next.
- **Fix:** a pipeline or insert that reads a sequence takes one row at a time, at a round trip each. Calls in `RETURNING` run with the write and not after its subqueries: see `returning_calls_out_of_order.md`.
- **Test:** `crates/leasegrid/tests/stories/sequence_steps.story`.
