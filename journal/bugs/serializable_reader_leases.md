# serializable_reader_leases

**Found by** a model that tested limits and rights.

**How it showed.** A role with only SELECT stopped a table's writers by reading at SERIALIZABLE.

**Cause.** Such reads take shared leases.

**Fix.** A role that can write nothing reads one snapshot instead, which is serializable. For other roles see [serializable_writer_leases_other_tables.md](serializable_writer_leases_other_tables.md).

**Test.** `tests/faults/fixed/serializable_reader_leases.py`.
