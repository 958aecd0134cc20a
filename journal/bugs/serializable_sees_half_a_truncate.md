# A SERIALIZABLE transaction was shown half of a `TRUNCATE`

- **Found by** a model that tested lost leases. 0.2.0 has it too.
- **Showed:** after a stall of its node, a reader found a table empty that disagreed with its earlier read. Only its commit failed.
- **Cause:** leases were checked again only before showing a row newer than the last check. New storage has no rows, or rows older than the commit that shows them.
- **Fix:** they are also checked whenever a statement's catalog is not the last statement's.
- **Cost:** one round trip for each such statement.
- **Test:** `tests/faults/fixed/serializable_sees_half_a_truncate.py`.
