# Tokens fell after a leap, a power cut and `accept-loss`

- **Found by** a model that tested the margin in [tokens_fall_after_accept_loss](tokens_fall_after_accept_loss.md).
- **Showed:** `leasegrid_clock` lifted the clocks by an hour, and an owner granted a lease. At once all nodes were killed, and three of that tablet's log never returned.
  After `accept-loss`, tokens went on about 54 minutes lower.
- **Cause:** every live node [is told of a long leap](tokens_fall_after_a_long_leap.md), but answered before it had saved that time.
- **Fix:** it answers once it has saved it, or after 1.5 s, so that one full disk stops no restore.
- **Cost:** up to half a second for a long leap.
- **Test:** `tests/faults/fixed/tokens_fall_when_all_forget_a_leap.py`.
