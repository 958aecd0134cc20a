# A write starved beside a view that was replaced again and again

- **Found by** a model that tested the fix in [waiting_update_mixes_old_view_and_new_row](waiting_update_mixes_old_view_and_new_row.md), which brought it in.
- **Showed:** a long `INSERT .. SELECT` ran again without end beside a job that replaced its view by the same text. In a block it got `40001`.
- **Cause:** any replacement raised the view's version, every write checked that at its end, and those tries were not counted.
- **Fix:** the same query keeps its version. A plain insert has only its snapshot's rows, and is not checked again. Other writes give up after ten tries.
- **Test:** `tests/faults/fixed/write_starves_beside_refreshed_view.py`.
- **The test had a race,** which failed a run of CI. If its first job stopped on the other text, the second job's first round did change the view,
  and the `UPDATE` in a block got the documented `40001`. Forcing that order gave the error 3 times of 3, and never with the same text.
  The test now ends each job and resets the view before the next. Its statements, rate and limits are the same.
