# A stalled log stopped renewals

- **Found by** a model that traced the core and session threads beside two `COPY`s, to see what a renewal can wait for. Only one file was written there: the log.
- **Showed:** with standard error on a full pipe, one node's death stopped all the others, and a renewal had no answer in 10 s.
- **Cause:** each thread wrote its own lines, and waited for that.
- **Fix:** a thread of its own writes them. Past 4,096 unwritten lines, further ones are counted and left out.
- **Cost:** a node that is killed or aborts can lose its last lines, but not a panic's message.
- **Not shown:** that this made renewals late beside a `COPY`. In those traces the lines that we looked at took under 1 ms, and each of those threads waited for a lock once at most. The p99 was 695 ms at a load average of 131.
- **Test:** `tests/faults/fixed/stalled_log_stops_renewals.py`.
