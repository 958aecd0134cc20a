# Each way to write at an owner had its own checks

- **Found by** a model that reviewed the code, and one that compared the ways.
- **Showed,** through the owners' protocol only, since gateways check leases first:
  - A load whose transaction held no lease in its range was accepted, with no fence and no other check.
  - One explicit lease anywhere in a load's range took all of it past `require_lease`.
  - A commit that also changed the definition added rows to a tablet that could not flush.
  - A retired tablet refused prepares, and took commits, one-row statements and counters.
  - A counter's last write before a move had no check and no fence.
- **Cause:** five copies of the rule.
- **Fix:** all ask `Tablet::permit`. An owner does not read a load, but knows each file's first and last key, and checks those like any rows.
- **Cost:** none.
- **Test:** `crates/tablet/tests/owner/permits.rs` tries each way against each refusal.
