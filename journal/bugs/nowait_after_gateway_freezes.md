# NOWAIT found committed rows held after their gateway froze

- **Found by** a model that tested the core.
- **Showed:** `55P03` for a second or two after a `COMMIT` of several tablets had returned.
- **Cause:** a request that does not queue waited 500 ms for a decision, but participants take up to 2 s to settle one among themselves.
- **Fix:** it goes on waiting while the gateway is quiet and the participants are due to settle, and while a decision is being saved.
- **Cost:** behind a frozen node's commit, `NOWAIT`, `SKIP LOCKED` and a try can take 2.5 s. Behind a slow commit of a live one they take up to 1 s.
- **Test:** `a_request_that_does_not_queue_outwaits_a_silent_gateway`, and `tests/faults/long/nowait_after_gateway_freezes.py`.
