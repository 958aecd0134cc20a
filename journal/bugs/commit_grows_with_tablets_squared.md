# A commit over N tablets cost N²

- **Found by** a model that tested memory and large tables.
- **Showed:** `ADD COLUMN` on a table of 550 tablets with long keys wrote gigabytes of journal, and took nodes far past their budgets.
- **Cause:** every participant was sent, logged and kept the list of all, and asked all of them before it forgot the outcome. The gateway also
  searched all its range leases for each tablet.
- **Fix:** a transaction over more than 16 tablets has a hub (`tablet/src/participants.rs`). Only it has the whole list and counts votes. The others
  ask the hub, and each side remembers a commit until the other has saved it. The hub is named by a key, so after any split or merge exactly one tablet is
  the hub. A merge joins the lists of a commit that both sides remember.
- **Cost:** tablet logs are at version 3. If the gateway of such a transaction dies, its rows wait up to half a second longer, and for the hub's owner.
- **Test:** `what_a_commit_logs_grows_only_as_its_tablets_do` and the three tests of hubs in `crates/tablet/tests/owner/crowds.rs`;
  `tests/faults/long/commit_grows_with_tablets_squared.py`, in which no node now grows by more than 12 MiB.
