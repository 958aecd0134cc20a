# A death during maintenance passed for a zone's outage

- **Found by** a model that read the code and the manual.
- **Showed:** by reading. A zone of two has one node in maintenance, and the other dies. Nothing is rebuilt until the zone's long wait is over.
- **Cause:** any zone with several nodes down and none up counted as out.
- **Fix:** not if exactly one of them is down unplanned.
- **Cost:** none.
- **Test:** `a_node_that_dies_while_the_rest_of_its_zone_is_in_maintenance_is_soon_rebuilt` in `crates/rows/tests/rows/placement.rs`.
