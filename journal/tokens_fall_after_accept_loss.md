# Tokens fell after `accept-loss`

- **Found by** a model that reviewed the known limits.
- **Showed:** an owner whose clock had leapt a minute was lost with its log before a neighbour heard. Tokens went on 43 s lower.
- **Cause:** an emptied tablet started 10 s above the surviving clocks, but a takeover from slow disks leaps by up to 60 s.
- **Fix:** five minutes. Nothing exact is possible: the ceiling was in the lost log, and the survivors see the same whatever the lost nodes issued last.
- **Cost:** each `accept-loss` uses up five minutes of tokens.
- **Test:** `tests/faults/long/tokens_fall_after_accept_loss.py`. Before the fix it failed unless a neighbour asked in time: one run of two.
- **What remains.** A longer leap, which takes a call of `leasegrid_clock`, still lowers tokens: `tests/faults/open/tokens_fall_after_a_long_leap.py`.
  Ceilings sent to the stores in the clear would cure that while one of them survives. That changes every append and the journal's format, and was not tried.
