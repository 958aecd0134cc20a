# Many subqueries in branches exhausted a node

- **Found by** a model that tested the fix for [subquery_fails_before_its_branch](subquery_fails_before_its_branch.md).
- **Showed:** 150 subqueries joined by `OR` took gigabytes.
- **Cause:** each had a large guard, and each one's operator kept a copy of the whole plan beneath it.
- **Fix:** an operator keeps only a number, and checks memory as it starts. A guard has at most 200 parts.
- **Test:** `tests/faults/fixed/many_guarded_subqueries_exhaust_node.py`.
