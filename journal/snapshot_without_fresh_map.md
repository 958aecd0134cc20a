# snapshot_without_fresh_map

**Found by** a model that read the code. It was shown only with simulated nodes.

**How it showed.** A node that could not reach the control plane took a REPEATABLE READ snapshot. Once it could again, the transaction found a table empty whose rows had been acknowledged before it began.

**Cause.** A snapshot asks the clocks of all tables in the map, and went on with an old map if the refresh failed. The owners of a newer table were not asked, and their clocks may be ahead.

**Fix.** Such a snapshot fails with `40001` when it is used on a table that it did not ask. It still serves the others.

**Cost.** None.

**Test.** `a_table_that_its_node_had_not_heard_of_is_not_shown_as_empty`.
