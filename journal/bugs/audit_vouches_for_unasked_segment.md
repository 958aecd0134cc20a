# An audit vouched for a segment that it never asked about

- **Found by** a model that read the code.
- **How it showed.** A store came back on an old disk, and a flush that had written to it ended during the audit. The
  tablet reported full redundancy without that shard.
- **Cause.** The audit's answer replaced the doubt that the flush had raised.
- **Fix.** Shards that are added during an audit keep their doubt until the next. A store that was down is also asked
  again, since its word of damage may have been lost.
- **Cost.** `status` may be unhealthy for a second longer after a node was taken for dead.
- **Test.** `an_audit_does_not_vouch_for_a_segment_that_was_added_while_it_ran` in `crates/rows/tests/rows/faults.rs`.
