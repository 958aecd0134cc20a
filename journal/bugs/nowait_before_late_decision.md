# NOWAIT found committed rows held while their decision was on its way

- **Found by** a model that followed a lead from reading.
- **Showed:** `55P03`, or a skipped row, after a `COMMIT` of several tablets had returned, when its node's messages to one owner took 0.9 s.
- **Cause:** the owner took a renewal that arrived during the wait for proof that the gateway had yet to decide. But the renewals were as late as the decision.
- **Fix:** after 500 ms the owner asks the gateway, and gives up only if that has not decided. The wait still ends after 2.75 s, about when a gateway so late loses its leases.
- **Cost:** behind a slow commit, a request that does not queue is refused about a round trip later.
- **Test:** `tests/faults/long/nowait_before_late_decision.py`, and `a_request_that_does_not_queue_outwaits_a_late_decision`.
