# returning_poisons_tablet

**Found by** a model that tested limits and rights.

**How it showed.** After eight updates with 55 MB of `RETURNING` each, every new owner of a 1 MB table held over a gigabyte and stalled.

**Cause.** An owner logs each answer for a request that is sent again, and every checkpoint copies them. Nothing bounded their size.

**Fix.** An owner declines a statement whose answer or error passes 8 KiB, and the session runs it. A new owner turns the larger ones of old logs into "outcome unknown" before its first checkpoint. The gateways that could ask for them speak an older protocol.

**Cost.** Such a statement takes two more round trips.

**Test.** `an_owner_declines_long_work_and_large_answers` and `a_large_answer_from_an_old_log_becomes_an_unknown_outcome`.
