# A copy of a subquery could not be filled again

- **Found by** a model that tested the fix in `outer_join_copy_cannot_be_refilled.md`.
- **Showed:** the same failure came with a scalar subquery, a joined union, or a domain whose check forbids NULL.
- **Cause:** that fix picked out the columns and domains at risk, and missed some.
- **Fix:** a query that can pad any row gives no domains, as in 0.4.0. So the comparison with PostgreSQL lost its case of a scalar subquery.
- **Cost:** such a copy lacks PostgreSQL's domains, which is open as `create_table_as_drops_domain_of_expression`.
- **Test:** `tests/faults/fixed/subquery_copy_cannot_be_refilled.py`.
