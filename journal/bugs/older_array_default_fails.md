# An older default for an array of intervals failed

- **Found by** a model that tested earlier changes.
- **Showed:** `42P17` after the upgrade for 0.1.0's `interval[] DEFAULT '{1 day 1 day}'`.
- **Cause:** only a single interval kept [the old rule](older_definitions_still_fail.md).
- **Fix:** so does a constant array. One that is computed from a text still does not.
- **Test:** `older_rules.slt` and `tests/faults/long/older_definitions_still_fail.py`.
