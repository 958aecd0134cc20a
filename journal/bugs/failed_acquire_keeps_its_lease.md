# An acquire failed in an outage, and kept its lease

- **Found by** a model that tested the log.
- **Showed:** three stores paused for 45 s. Two acquires failed, and their keys were then taken for an hour.
- **Cause:** the node tried once to give them back, and that try now failed after 20 s too.
- **Fix:** it tries until an owner answers, for ranges and batches too, and also when the outage is one of full disks.
  So does a statement that fails after its grant.
- **Cost:** a node keeps up to 10,000 such tries. The leases of any more, and of a node that dies meanwhile, end with their terms.
- **Test:** `tablet/tests/owner/outages.rs`, and `failed_acquire_keeps_its_lease.py`.
