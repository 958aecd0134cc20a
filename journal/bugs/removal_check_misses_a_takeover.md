# A refused removal did not name every table at risk

- **Found by** the cluster's tests, once owners [kept a copy of their logs](survivor_throws_its_tablet_away.md).
- **Showed.** With three nodes dead, `remove` was refused for an index, but did not name its table. Had it missed both, it would have begun, and waited.
- **Cause.** It asked the owners once. A tablet that was being taken over just then had no account of its segments, and its new log named no dead node.
- **Fix.** For a node that is down, it asks again for up to 1.5 s, until every tablet can say.
- **Cost.** That wait.
- **Test.** `three_nodes_that_data_depends_on_are_not_removed_and_are_welcome_back` in `crates/leasegrid/tests/cluster/members.rs`, which failed now and then.
