# set_local_zone_lost_for_last_result

**Found by** a model that tested clients and connectors.

**How it showed.** The last result of a message ignored a `SET LOCAL TIME ZONE` before it.

**Cause.** It committed, which undid the setting, before its rows were printed.

**Fix.** The way of printing is noted before that commit.

**Test.** `tests/faults/fixed/set_local_zone_lost_for_last_result.py`.
