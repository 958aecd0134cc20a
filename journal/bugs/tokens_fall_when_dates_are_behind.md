# Tokens fall after a restore when the dates are behind

- **Found by** a model that tested the fixes to backups.
- **Shows:** a cluster's clock moves a month past its backup. A restore on dates that do not show that month issues lower tokens.
- **Cause:** a restore into a new cluster has only the backup, the dates and the operator's word.
- **Fix:** `restore` took an age of zero wherever the dates gave none. It now refuses then, and wherever else the backup shows that dates
  do not bound its clock, unless it is given `--highest-token`. A backup of 0.1.0 has no date, and was always taken as new; its clock now stands for its date.
- **What stays:** dates that are behind, but past the backup's, look right. No restore can tell, as follows, so the manual lists when to give the token.
- **Not done:** refusing every backup of 0.2.0 or before, which would stop each upgrade by backup for a rare case. Nor one floor for all backups, counted from 2026:
  it grows too slowly between two restores to cover one cold start (`tokens_fall_after_second_restore`).
- **Test:** `tests/faults/fixed/tokens_fall_when_dates_are_behind.py`. Its first form only leapt the old clock, and wanted higher tokens from a restore that was told
  nothing, which the proof below rules out. It now sets the dates back as well, and wants a refusal and then higher tokens.

## Why no restore can do without dates

Say that a restore reads the backup, and may draw random numbers. Restore one backup into a new cluster B, take a token, and lose B.
Then restore it into a new cluster C, and take a token. Nothing of B reaches C, so both tokens come from the same distribution. By symmetry
C's is the higher in at most half of all runs, and the promise needs all. This uses neither the width of a token nor how it is made, so
no generations or reservations help. B is a cluster that issued tokens after the backup, which is the case of the test.

A mark in the backup's directory is no way out: backups are copied, and kept read-only. Only something that outlives both clusters can
order them, and dates and the operator are the only such things.

## What a reservation would cure, and its price

For a backup's *first* restore there is a way. Each cluster promises never to pass a ceiling, each backup records it, and a restore starts above it.

- The ceiling must bind: at it the cluster refuses all leases, and `leasegrid_clock` refuses to pass it. Raising it breaks the promise for
  every earlier backup.
- So it must cover the cluster's whole life. Tokens are readings of a clock that spans 71 years. With ten years for each cluster, the seventh restore is the
  last, drills included, and every cluster stops on its tenth birthday. Tokens that count leases instead would last longer, but
  fences, row versions and ceilings on disk are all compared as times.
- Clusters and backups of 0.1.0 and 0.2.0 have made no such promise.
- A second restore still needs the dates.

That trades a failure which needs two wrong dates for a certain one. A larger margin would pass the test's month, and fail at the next
span up.
