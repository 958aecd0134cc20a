# A long series loses its order under a subquery

No bug: SQL promises no order without `ORDER BY`. It is now a rule in `docs/queries.md`.

- **Found by** a model that tested SQL.
- **Shows:** `SELECT i, (SELECT v FROM t WHERE id = i % 100) FROM generate_series(1, 120000) i` gives the right rows in another order than the series'. So does 0.2.0. A series of 99,999 keeps its order.
- **Cause:** a series of 100,000 integers or more may be shared among workers, so `is_ordered` in `optimize/decorrelate.rs` does not count it as ordered. The subquery becomes a hash join, which moves rows even on one node.
- **Why it is left:** a fix must keep the series at the gateway and use the guarded join of [scalar_subquery_scrambles_ordered_rows](scalar_subquery_scrambles_ordered_rows.md), which took up to ten times as long. That would reach every bulk `INSERT .. SELECT` of this form, and was not tried. `ORDER BY i` gives the order.
- **Test** of that rule: `tests/faults/fixed/only_order_by_orders_a_series.py`.
