# Steady loads kept `status` unhealthy

- **Found by** a model that checked the documents' promises under load.
- **Showed:** with no fault, `status` was healthy in 3 of 30 looks beside three loaders. Upgrades wait for it.
- **Cause:** a tablet doubted every store of a load that it adopted, until its next audit.
- **Fix:** a tablet hears of a load before any of it is written, and notes each store's run then. A store that is still in that run is vouched for, as after a flush.
  Doubt stays if a store has restarted, if any has reported damage, or if the tablet has moved since. 26 of 30 looks were healthy; the others met a split or a move.
- **Rejected:** passing on the runs that the commit has checked. That changes a message and the log.
- **Tests:** `tests/faults/fixed/status_is_unhealthy_beside_loads.py`, and `an_adopted_load_is_in_doubt_only_where_a_store_may_have_lost_it`.
