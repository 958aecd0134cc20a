# Tokens fall after a leap, a power cut and `accept-loss` (open)

- **Found by** a model that tested the margin in [tokens_fall_after_accept_loss](tokens_fall_after_accept_loss.md).
- **Shows:** `leasegrid_clock` lifts the clocks by an hour, and an owner grants a lease. At once all nodes are killed, and three of that tablet's log never return.
  After `accept-loss`, tokens go on about 54 minutes lower.
- **Cause,** by reading: every live node [is told of a long leap](tokens_fall_after_a_long_leap.md), but answers before it has saved that time, which it does up to half a second later.
  The ceiling is lost with the log, and five minutes do not cover the leap.
- **No fix was tried.** A node could save the time before it answers.
- **Test:** `tests/faults/open/tokens_fall_when_all_forget_a_leap.py`. It passes if a survivor happens to save in time.
