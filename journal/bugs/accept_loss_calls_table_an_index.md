# accept-loss called a table an index

- **Found by** a model that tested the operator's tools.
- **Showed:** the list to confirm promised that entries would be rebuilt, and 37,812 rows were given up.
- **Cause:** a name counted as an index's if any schema had an index of that name.
- **Fix:** kinds and names come from the catalog itself, as they already did for its spare copy.
- **Cost:** none.
- **Test:** `tests/faults/fixed/accept_loss_calls_table_an_index.py`.
