# A release or `lease_use` was taken for a request of its node's last run

- **Found by** a model that followed what [write_taken_for_one_of_the_last_run](write_taken_for_one_of_the_last_run.md) had left.
- **Showed:** after a leap and a restart, with the tablet closed for over 5 s, a release failed with `40003`. A `lease_use` returned true, but the write
  under it then waited for that very lease. `leasegrid_clock` stood in for the leap, and for the match to the microsecond.
- **Cause:** both drew their ids before the tablet had answered this run, and got the outcome of an earlier `lease_use`.
- **Fix:** one rule for all requests: the id is drawn only once each tablet that it is for has answered.
- **Not faults:** an acquire of several keys or a range draws its ids once it holds them all. A keyless row's id can be drawn too early, but a tablet that has
  opened since refuses a statement that began below its clock, and the statement starts again with new ids. The script has both cases, which never failed.
- **What is left:** a transaction's own id is drawn before it knows its tablets, though no outcome is stored under it. For a keyless row's beside an owner that
  does not reopen its tablet, see [keyless_ids_repeat_beside_a_silent_owner](keyless_ids_repeat_beside_a_silent_owner.md).
- **Cost:** while some tablet has been closed since a node's first login, its `lease_use` takes one more round, or two for a range. So does its first release at each tablet.
- **Test:** `tests/faults/long/ids_drawn_for_a_closed_tablet.py`, and `a_new_run_asks_a_tablet_before_it_releases_there`.
