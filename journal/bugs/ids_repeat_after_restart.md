# A new run drew its last run's ids while an owner was paused

- **Found by** a model that reviewed the known limits: it is what [ids_across_a_restart.md](ids_across_a_restart.md) left.
- **Showed:** after a leap and a restart, an insert into a table without a key failed with `23505`.
- **Cause:** joining passes only the clocks of nodes that answer, and clients were let in even before that.
- **Fix:** an id matters only to a tablet that has seen it, and that tablet's clock is higher under any owner. So the first login waits until
  every tablet has been asked for its clock, which outlasts a takeover.
- **What is left:** the wait ends 5 s after the start, since a closed tablet must not keep clients from the others. See
  [write_taken_for_one_of_the_last_run](write_taken_for_one_of_the_last_run.md).
- **Cost:** while a tablet is closed, logins in a node's first 5 s wait for their end.
- **Test:** `tests/faults/fixed/ids_repeat_after_restart.py`.
