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

## The margin

The script's p99 was 177 to 189 ms in five runs of six, and 212 in one. A refresh was taken from the leader's queue only between commits, and a move makes two
of those. It is now answered ahead of the loop ([renewals_past_the_peak](renewals_past_the_peak.md)). Four runs on an idle machine gave 126 to 137 ms, and six
at a load average over 100 gave 159 to 191. The control has about 80.

A renewal during a move still takes three or four round trips, against two, so round trips of over about 45 ms miss 200 ms then.
At 60 ms, three runs had 335 to 449 ms, and two controls 131 and 146. [Asking the voters directly](renewals_late_during_move_on_long_links.md) has since mended that.
