# UNION ALL mixed its sides

- **Found by** a model that tested clients against PostgreSQL 18.
- **Showed:** `SELECT .. UNION ALL SELECT fallback .. LIMIT 1` returned the fallback although the first side had a row. Short results, `ARRAY(..)` and `row_number() OVER ()` came in any order.
- **Cause:** each worker ran all the sides, and the gateway took rows as they came.
- **Fix:** where the order shows, each side is gathered by itself, and they are read in turn. Under a limit, a subquery in the select list keeps that order. A large union of over 32 sides is still mixed if no limit chooses from it.
- **Cost:** the gateway computes what stands above such a union.
- **Test:** `test_the_sides_of_a_union_come_in_order` in `tests/clients/test_differential_orders.py`.
