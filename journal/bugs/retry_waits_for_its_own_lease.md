# The retry of a range or batch waited for its own lease

- **Found by** a model that tested leases and isolation.
- **Showed:** the first try was still in line. It was granted, and the retry failed with `55P03`.
- **Cause:** the retry looked for its name once, and then waited with a request that had no name.
- **Fix:** `LockNamed` looks and waits in one step, and a grant of that name wakes it. A shared try, or one that does not queue, also waits
  for another try that holds the keys and is about to be granted them.
- **Cost:** a try that does not queue may wait half a second for its namesake.
- **Test:** `tablet/tests/owner/named.rs`, and `retry_waits_for_its_own_lease.py`.
