# A node's map stayed old behind large replies

- **Found by** a model that ran 50 machines.
- **Showed:** a node had 450 MB queued on its commit lane when a zone died. It missed the new owners, and its clients lost some 200 leases.
- **Cause:** large changes of the map, and all that a node fetches, went on that lane.
- **Fix:** a node that has a map fetches on the lease lane, in pages of 32 KiB, one at a time (`crates/control/src/pages.rs`). Its neighbours' beats tell it that it is behind.
- **Cost:** a round trip for each page. The request is new in version 7.
- **Test:** `a_node_that_has_missed_changes_gets_them_past_large_replies`, in `crates/control/tests/plane/urgency.rs`.
