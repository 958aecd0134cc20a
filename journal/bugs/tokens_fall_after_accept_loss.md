# Tokens fell after `accept-loss`

- **Found by** a model that reviewed the known limits.
- **Showed:** an owner whose clock had leapt a minute was lost with its log before a neighbour heard. Tokens went on 43 s lower.
- **Cause:** an emptied tablet started 10 s above the surviving clocks, but a takeover from slow disks leaps by up to 60 s.
- **Fix:** five minutes. Nothing exact is possible: the ceiling was in the lost log, and the survivors see the same whatever the lost nodes issued last.
- **Cost:** each `accept-loss` uses up five minutes of tokens.
- **Test:** `tests/faults/fixed/tokens_fall_after_accept_loss.py`. Before the fix it failed unless a neighbour asked in time: one run of two.
- A longer leap takes a call of `leasegrid_clock`: see [tokens_fall_after_a_long_leap](tokens_fall_after_a_long_leap.md).
