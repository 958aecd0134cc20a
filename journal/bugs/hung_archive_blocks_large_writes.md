# A hung archive blocked large writes

- **Found by** a model that tested the operator's tools.
- **Showed.** While the archive's volume hung, a backup was interrupted and run again. A large `INSERT` and `CREATE INDEX` then hung too.
- **Cause.** Archives' tasks share a node's three turns with loads. Their limit of two held for each job, so two jobs took all three.
- **Fix.** The node that runs them keeps that limit, over all jobs.
- **Cost.** Jobs that run together share two turns a node, where they had three.
- **Test.** `tests/faults/fixed/hung_archive_blocks_large_writes.py`.
