# Two restarts made a restore by date lack commits

- **Found by** a model that tested the operator's tools.
- **Showed:** `--to` left out a commit from 7 s before the date, and in the other order took a later one.
- **Cause:** the true time was taken to lie between those carried from the round's two ends. That holds for one step of the clock, and not for two.
- **Fix:** in a round that is out of step, or has had a cold start, any time is possible for a date that is not near an end. So the restore refuses if the round has commits.
- **Cost:** more refusals, each with a range for `--to-clock`.
- **Test:** `tests/faults/fixed/two_restarts_make_restore_by_date_lack_commits.py`.
