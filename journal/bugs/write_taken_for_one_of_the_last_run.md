# A write was taken for one of its node's last run

- **Found by** a model that followed what [ids_repeat_after_restart](ids_repeat_after_restart.md) had left.
- **Showed:** an acknowledged insert was missing. Its node had restarted after a leap, and its tablet had been closed for over 5 s since.
  `leasegrid_clock` stood in for the leap, and for the match to the microsecond.
- **Cause:** the insert drew the id of the last run's last write, and the tablet answered with that one's outcome.
- **Fix:** a node goes on asking until every tablet has answered once. Until then a one-row write, an acquire, and a commit that owes leases
  first ask their own tablets, and only then draw an id. Any other commit has heard from its tablets through its leases.
- **What is left:** see [ids_drawn_for_a_closed_tablet](ids_drawn_for_a_closed_tablet.md).
- **Cost:** while some tablet has been closed since a node's first login, that node's first write to each other tablet takes one more round.
- **Test:** `a_new_run_asks_a_tablet_before_it_draws_an_id_for_it`, and `tests/faults/long/write_taken_for_one_of_the_last_run.py`.
