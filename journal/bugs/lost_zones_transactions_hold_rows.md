# A dead node's open transactions kept their rows for 3 s

- **Found by** a model that checked the promises about zones.
- **Showed:** a client in a zone had updated a row of another zone's owner. The zone was killed, and the row's next writer waited 3.1 s, where 2 s are promised.
- **Cause:** an owner freed a transaction's leases only when their term ran out. It looked at the map only for those that had prepared.
- **Fix:** when the map shows a node as down, each tablet ends the terms of that node's transactions, waiting ones too (`end_orphans` in `crates/tablet/src/owner/gateways.rs`).
  A tablet that was moving does so when it opens. Commits that are being saved, prepares and explicit leases are left alone.
  A gateway whose own entry in the map has changed has its waiting transactions check their leases.
- **Cost:** a node that is wrongly taken for dead now loses its clients' open transactions, as it already lost those at its own tablets. Before, they outlasted a stall of under 3 s.
  Safety never rested on the term: a commit names its leases, and the owner checks them.
- **Left:** a node that restarts before any verdict leaves its transactions to their terms. An owner cannot tell which run began one.
- **Test:** `tests/faults/fixed/lost_zones_transactions_hold_rows.py`, and `owner a_verdict_ends`.
