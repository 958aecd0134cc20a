# Proving a partial index's predicate never ended

- **Found by** a model that tested SQL against PostgreSQL.
- **Showed:** planning ignored `statement_timeout`, and the node's other sessions got no answers.
- **Cause:** the proof split the `OR`s of the goal and of the facts in every order.
- **Fix:** all steps of a proof spend from one allowance, which is linear in the conditions' size, and notice cancellation. A spent allowance means unproved. Equal
  conditions cost nothing, so `ON CONFLICT` still finds its index.
- **Cost:** an index whose proof is very long is not used.
- **Test:** `tests/faults/fixed/proof_of_predicate_hangs_sessions.py`.
