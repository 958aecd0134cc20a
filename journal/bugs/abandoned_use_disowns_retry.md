# An abandoned `lease_use` took the lease from its retry

- **Found by** a model that tested leases and isolation.
- **Showed:** a client hung up on a paused node and used its lease through another. The first node woke and sent the call, and the retry's
  transaction failed with `55L01`.
- **Cause:** a statement notices a closed connection only when it waits, and the request was sent before its first wait.
- **Fix:** the node draws the user's identity, looks for a hang-up, and only then sends. After a later hang-up the retry has the later identity.
  If the hang-up never arrives, the node sees just what it would of a real takeover, and treats it as one.
- **Cost:** two turns of the scheduler for each `lease_use`.
- **Test:** `abandoned_use_disowns_retry.py`.
