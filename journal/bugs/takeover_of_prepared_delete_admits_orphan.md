# A prepared transaction's leases were weaker at the next owner

- **Found by** a model that tested foreign keys under faults.
- **Showed.** A parent's `DELETE` and its child's `INSERT` both committed, if the parent's tablet split or changed owner while the delete was prepared.
- **Cause.** A prepare logged no lease on a row that it wrote, and the next owner restored each as exclusive. That mode admits a key share.
  A new owner also forgot which ranges were only a load's gaps, so `SKIP LOCKED` passed over free rows in them.
- **Fix.** A prepare leaves out only plain exclusive leases. Until version 5 is active, a new owner takes every prepared row for one that loses its key, since 0.4.0 may have logged it.
  Splits and handovers pass on who holds gaps, and a prepared load counts as such a holder.
- **Cost.** A prepare logs the key of each deleted parent twice. Until `finalize`, a planned move still forgets the gaps of a load that has yet to prepare.
- **Test.** `tests/faults/fixed/takeover_of_prepared_delete_admits_orphan.py`. `crates/tablet/tests/owner/inheritance.rs` compares what each mode keeps out before and after a takeover, a move and a split.
