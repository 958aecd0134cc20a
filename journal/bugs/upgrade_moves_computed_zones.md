# An upgrade moved computed zones

- **Found by** a model that tested upgrades and backups.
- **Showed:** an older view read `CST` in the session's zone, if it came from a column or stood in a text.
- **Cause:** only a constant zone was pinned.
- **Fix:** under the older rules, a computed zone or a text that is cast to `timestamptz` has its abbreviations pinned as it is read.
- **Cost:** every older definition that has either is wrapped.
- **Test:** `only_what_would_change_is_wrapped`, `older_rules.slt` and `tests/faults/long/upgrade_moves_computed_zones.py`.
