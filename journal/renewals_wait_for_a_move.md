# Renewals wait for a move

- **Found by** a model that looked into `renewals_past_the_peak`.
- **Showed:** with round trips of 30 ms, draining a healthy owner gave renewals a p99 of 385 ms.
- **Cause:** a tablet that had stopped for a move, split or merge held every request until its successor opened, which takes about fifteen round trips.
- **Fix:** the last owner answers renewals meanwhile, from a copy of its leases (`tablet/src/owner/parting.rs`), and gateways ask it as well as the
  next (`txn/src/route/parting.rs`). The next has its epoch confirmed for a held renewal while it opens, and control's leader confirms a refresh beside its loop.
- **Cost:** a stop copies the tablet's leases once more. Control gets up to 200 refreshes a second for each stopped tablet that is being renewed. After a move,
  terms stand still for one more round trip. If the last owner does not answer within 1 s, every lease gets a full term, as after a takeover.
- **Test:** `owner parting`, and `tests/faults/long/renewals_wait_for_a_move.py`.

## Why it is safe

- **Never live after another's grant.** After a renewal has arrived, control confirms that the map still names the stopped tablet's log. Nothing ends or grants
  a lease there until the map names another. The last owner never says that a lease has ended: such a renewal waits for the successor.
- **No early end.** The renewal is noted before control is asked. The successor asks for those notes after the map names its log, so it hears of every renewal
  that has authority. No term runs until it has heard, and then those leases start a full one. A successor that finds no handover gives all a full term anyway.
- **No lease without end.** The others keep what was left of their term. Only a fault gives them a full one.

## What is left

A renewal during a move takes three to five round trips, against two, and about five if it meets the successor's opening. So the margin at 30 ms is thin:
in six runs on a loaded machine the script's p99 was 177 to 189 ms five times, and **212 ms once, which fails**. Its control had 80. With only the last owner's answers it was 202 to 290, under more load.
Longer links still miss 200 ms. The runs of `renewals_past_the_peak` were not repeated.
