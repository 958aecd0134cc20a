# Replacing all nodes ended archiving

- **Found by** a model that tested the operator's tools.
- **Showed:** `follow` dialled removed nodes for ever.
- **Cause:** its list of nodes was too old. Reading it once a minute was not enough.
- **Fix:** it reads the list after each round.
- **Cost:** one more connection every 3 s.
- **Test:** `tests/faults/fixed/replaced_nodes_end_archiving.py`.
