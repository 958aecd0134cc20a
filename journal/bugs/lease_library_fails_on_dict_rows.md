# The Python library could not read its token from dict rows

- **Found by** a model that tested slots and clients.
- **Showed:** `ValueError`, and the row stayed leased for its term.
- **Cause:** it used the connection's factories of cursors and rows.
- **Fix:** it makes a cursor that takes `%s` and gives tuples.
- **Cost:** none.
- **Test:** `tests/faults/fixed/lease_library_fails_on_dict_rows.py`, and `tests/clients/test_pools.py`.
