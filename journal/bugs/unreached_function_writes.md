# A function wrote though no row reached it

- **Found by** a model that tested functions and triggers.
- **Showed:** "get or create" made a second row each time.
- **Cause:** each call beneath a subquery, join or union was a stage, and all stages ran first.
- **Fix:** subqueries run when asked, a union's calls when their row comes, and an item of `FROM` only if a row is left for it ([call-order](../call-order.md)).
- **Cost:** one more query for such an item.
- **Test:** `unreached_function_writes.py`.
