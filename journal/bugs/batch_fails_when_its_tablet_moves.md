# A slow batch of leases failed when its tablet moved

- **Found by** a model that tested leases on slow links.
- **Showed.** `40001` for 24,000 leases with no rival, on a link of 10 Mbit/s.
- **Cause.** A batch's parts bring tokens that were drawn before the first left. An owner held its floor back for them only from the first part on, and its successor not at all.
- **Fix.** A large batch first sends each tablet an empty part. Splits and handovers pass on which batches hold the floor back.
- **Cost.** One more save for a batch of over 1,024. A handover passes it on only once version 5 is active.
- **Test.** `tests/faults/long/batch_fails_when_its_tablet_moves.py`, and `a_move_or_a_split_between_parts_leaves_the_later_tokens_good` in `crates/tablet/tests/owner/batches.rs`.
