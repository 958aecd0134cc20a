# The libraries' `use` fenced nothing in autocommit

- **Found by** a model that tested slots and clients.
- **Showed:** a holder whose lease was revoked overwrote its successor's update.
- **Cause:** its transaction had ended with the call, and drivers hide the server's warning.
- **Fix:** both libraries fail with `25P01` there. Python's also refuses an asynchronous connection, whose call was never awaited.
- **Cost:** none.
- **Test:** `tests/faults/fixed/library_use_in_autocommit_fences_nothing.py`, and `tests/clients/test_pools.py` for both libraries.
