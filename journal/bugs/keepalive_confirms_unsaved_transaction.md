# A keepalive made drivers confirm an unsaved transaction

- **Found by** a model that tested slots and clients.
- **Showed:** after its restart, a reader that saved in batches never got a transaction again.
- **Cause:** psycopg2 and pgjdbc confirm a keepalive if the last message lies before what was saved. Changes lie a second before their commit, and keepalives came between them.
- **Fix:** inside a transaction, a keepalive has the slot's confirmed position.
- **Cost:** none.
- **Test:** `tests/faults/fixed/keepalive_confirms_unsaved_transaction.py`.
