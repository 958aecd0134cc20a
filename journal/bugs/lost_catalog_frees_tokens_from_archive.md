# An archive's bound on tokens could end unseen

- **Found by** a model that read the code and the manual.
- **Showed:** after `stop --archive-is-gone`, a lost catalog or a portable restore elsewhere, an archive's restore went by dates without being told that it may.
- **Cause:** only a row of the catalog held the bound, and the archive heard of none of the three.
- **Fix:** the map has a note of the archive, at most a day old, from which `accept-loss` writes that row again. The note has the archive's place, so `stop --archive-is-gone` tells it if it is there after all. An archive that knows of a portable backup refuses without `--trust-dates` or `--highest-token`, except in its own cluster if that has had no break.
- **What remains:** an archive that was truly out of reach at its stop, or was no longer followed at the first portable backup, has the same bytes as one whose cluster died. No restore can tell. It leaps by the dates too, and `stop` says to give `--highest-token`: `tests/faults/open/archive_that_missed_its_stop_trusts_dates.py`.
- **Cost:** one change to the map a day. `follow` asks for portable backups in every round. A cluster that takes both kinds of backup needs an option to restore its archive.
- **Test:** `tests/faults/fixed/lost_catalog_frees_tokens_from_archive.py` and `archive_trusts_bound_that_has_ended.py`.
