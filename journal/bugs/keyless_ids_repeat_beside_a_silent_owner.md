# Rows without a key drew the ids of their node's last run

- **Found by** a model that followed what [ids_drawn_for_a_closed_tablet](ids_drawn_for_a_closed_tablet.md) had left.
- **Showed:** after a leap and a restart, `COPY` and an insert in a block failed with `23505` on the hidden key. The owner had been paused for over 5 s, and so had
  control, which kept it from being replaced. `leasegrid_clock` stood in for the leap, and for the match to the microsecond.
- **Cause:** the ids were drawn before the tablet had answered this run.
- **Fix:** the rule for requests holds for these ids too. An insert first asks the tablets that they can fall in.
- **Cost:** while some tablet has been closed since a node's first login, its first insert into each table without a key takes one more round.
- **Test:** `tests/faults/long/keyless_ids_repeat_beside_a_silent_owner.py`. Its cases `block`, `later` and `copy` failed before the fix.
- **A transaction's id** needs no such rule, by reading and with no script. It is drawn after its first tablet has answered. At a later one, a namesake from the last run is
  either committing, and then `Tablet::enter` refuses the new one as having lost its leases, or it holds leases that nobody will use, and the new one ends them with its own.
