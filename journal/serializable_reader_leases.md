# serializable_reader_leases

**Found by** a model that tested limits and rights.

**How it showed.** A role with only SELECT stopped a table's writers by reading at SERIALIZABLE.

**Cause.** Such reads take shared leases.

**Fix.** A role that can write nothing reads one snapshot instead, which is serializable. A role that can write some table still leases all that it reads.

**Test.** `tests/faults/fixed/serializable_reader_leases.py`.
