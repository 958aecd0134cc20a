# clock_that_steps_back_aborts_node

**Found by** `unnoticed_pause_keeps_old_rights`, whose node died in 10 runs of 150 on a busy host, always at one line, and only in a build with overflow checks. A build without them passed 256 runs.

**How it showed.** The node aborted with "attempt to subtract with overflow" in the transport. Without those checks a link's measurements would have been nonsense for a moment.

**Cause.** That script sets a frozen node's clocks back by its pause. A thread that is frozen in the middle of a reading probably gets the old time with the new offset, which lies in the past.
Everything else keeps `Instant`s, whose differences stop at zero. The transport keeps microseconds as integers, and subtracts them.

**Fix.** The transport's time never falls.
