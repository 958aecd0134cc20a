# snapshot_without_fresh_map

**Found by** a model that read the code. No wrong answer has been reproduced.

**How it showed.** With simulated nodes, one that could not reach the control plane took a REPEATABLE READ snapshot, and later read a table at it whose owner it had never asked. The rows were there only because that owner's clock had spread to others.

**Cause.** A snapshot asks the clocks of all tables in the map, and went on with an old map if the refresh failed. The owners of a newer table were not asked, and if their clocks are ahead it lacks acknowledged rows.

**Fix.** Such a snapshot fails with `40001` when it is used on a table that it did not ask. It still serves the others.

**Cost.** None.

**Test.** `a_table_that_its_node_had_not_heard_of_is_refused`.
