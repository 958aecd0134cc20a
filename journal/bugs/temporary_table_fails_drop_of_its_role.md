# A role could fail its own drop

- **Found by** a model that read the code.
- **Showed:** an open `DROP ROLE` got `40001` at its commit, after the role had made a temporary table.
- **Cause:** temporary objects pass other definitions, and the later commit lost.
- **Fix:** `DROP ROLE` leases a key for the role. A commit of new temporary objects shares it, or fails with `40001`.
- **Cost:** one more round for such a commit.
- **Test:** `crates/leasegrid/tests/stories/migrations.story`.
