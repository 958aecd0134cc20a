# `DO NOTHING` outlasted `lock_timeout`

- **Found by** a model that tested the fix in [do_nothing_waits_for_locked_row](do_nothing_waits_for_locked_row.md), which brought it in.
- **Showed:** by 2 s, if the node of the row's holder stalled.
- **Cause:** the question to that node had a limit of its own. So had the one about a value that a load may have freed.
- **Fix:** both end with the statement's limit, and count against it if they go unanswered.
- **Cost:** they get half a second at least, or a short limit would fail the insert for a row that is only locked.
- **Test:** `tests/faults/fixed/do_nothing_outlasts_lock_timeout.py`.
