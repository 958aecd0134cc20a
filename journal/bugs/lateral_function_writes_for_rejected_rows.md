# A lateral function wrote for rejected rows

- **Found by** a model that tested functions and triggers.
- **Showed:** `orders, LATERAL charge(id) WHERE id IN (SELECT ..)` charged every order.
- **Cause:** only plain conditions moved beneath the call.
- **Fix:** all conditions that do not read its result do, and a later join asks for a partner first.
- **Cost:** such a join's other side is read twice.
- **Test:** `lateral_function_writes_for_rejected_rows.py`.
