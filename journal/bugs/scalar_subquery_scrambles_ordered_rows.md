# A scalar subquery scrambled ordered rows

- **Found by** a model that tested clients against PostgreSQL.
- **Showed:** `ARRAY(SELECT (SELECT ..) FROM unnest(..))` had its items in other places, and `LIMIT` over a sorted view took other rows.
  `.. UNION ALL SELECT fallback .. LIMIT 1` could give the fallback though the first side had a row.
- **Cause:** the subquery became a hash join, which may swap or shuffle its sides. Each worker ran a union's sides by itself.
- **Fix:** over sorted or listed rows, a subquery in an expression is a guarded join, which keeps their order. Under a limit the gateway reads a union's sides in turn.
- **Cost:** such rows pass through the gateway, and the subquery's tables are read once for each batch of up to 8 MiB. Over 300,000 sorted rows that took up to ten times as long.
  A `generate_series` of 100,000 integers or more is still shared among workers, and has no order with or without a subquery.
- **Test:** `tests/faults/fixed/scalar_subquery_scrambles_ordered_rows.py`, `unreached_subqueries.slt` and `tests/clients/test_differential_branches.py`.
