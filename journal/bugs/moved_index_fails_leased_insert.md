# An insert under an explicit lease fails when an index changes owner

- **Showed:** a generated story beside drains got `40001`, "due to a concurrent LOCK TABLE", though nobody had locked a table.
- **Cause:** a new owner assumes that a table lock has just ended. Index entries whose leases were put off ignored that only if the transaction had a lease of its own in the table. By then the statement had written, and could not start again.
- **Fix:** only a write that has put off its rows' own leases asks about table locks.
- **Test:** `crates/tablet/tests/owner/takeover.rs`.
