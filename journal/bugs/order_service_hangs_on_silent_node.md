# The order service hung on a silent node

- **Found by** a model that tested clients and ordinary SQL.
- **Showed:** requests that drew a connection to a machine without power got no answer.
- **Cause:** the example set only a timeout for connecting.
- **Fix:** it sets TCP's timeout and keepalives.
- **Cost:** none.
- **Test:** `tests/faults/fixed/order_service_hangs_on_silent_node.py`.
