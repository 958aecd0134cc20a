# A scan's plan outgrew its gateway

- **Found by** a model that scanned tiny segments, as a stand-in for terabytes.
- **How it showed.** A scan of a table with enough files failed with `53200`, however little it returned, and held up its node's renewals.
- **Cause.** The gateway fetched a part for every file before it started, at about 2 kB each.
- **Fix.** It plans from tablets' totals, and [deals out parts as workers come to them](../scans-by-tablets.md).
- **Test.** `scan_plan_outgrows_the_gateway.py`, and `dealt_scan_outlasts_changes.py` for the answers.
