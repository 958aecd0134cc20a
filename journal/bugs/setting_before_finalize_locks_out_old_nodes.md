# A new setting locked a role out of older nodes

- **Found by** a model that tested upgrades.
- **Showed:** after `ALTER ROLE .. SET leasegrid.attach_leases`, the role could not log in to 0.5.0.
- **Cause:** only some new settings were listed as needing `finalize`.
- **Fix:** any setting that [the last release lacks](../skipped-releases.md) needs it.
- **Cost:** none.
- **Test:** `tests/faults/long/setting_before_finalize_locks_out_old_nodes.py`, which tries every setting. 0.7.0 cannot run beside 0.5.0, so it has 0.6.0 as the older release.
