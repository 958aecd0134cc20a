# lost_lease_unnoticed_without_begin

**Found by** a model that tested client histories under faults.

**How it showed.** Several statements with no `BEGIN` took or used one lease, lost it, read what the next holder had written, and succeeded.

**Cause.** A commit left out its last check if only one request had relied on a lease, even if plain reads came after that request.

**Fix.** The check is left out only if that request belongs to the transaction's last statement, and that names one row.

**Cost.** One more round trip for other read-only transactions with one lease.

**Test.** `last_checks.story`.
