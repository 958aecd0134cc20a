# currval_of_rolled_back_sequence

**Found by** a model that tested clients and connectors.

**How it showed.** `currval` of a new sequence gave the value of one that had been rolled back.

**Cause.** The new one got the same OID.

**Fix.** A rollback forgets the sequences that it removes.

**Test.** `tests/stories/sequence_steps.story`.
