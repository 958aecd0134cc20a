# A slow batch of leases failed on its own checkpoint

- **Found by** a model that tested the fix in [renewals_beside_large_batches](renewals_beside_large_batches.md), which caused it.
- **Showed:** 24,000 keys of 256 bytes over a link of 20 Mbit/s failed with `40001` on every try, with no fault and no rival.
- **Cause:** all tokens are drawn before the first part. The first parts made the tablet checkpoint, which raised its floor above the tokens of the rest.
  And a part that was sent twice ended the transaction that held the keys of the rest.
- **Fix:** once a tablet has granted a part, its floor stays under that transaction's claims until it holds no more. A repeated part that succeeded ends nothing.
- **Cost:** stores forget no fences of that tablet while a batch is being granted.
- **Tests:** `tests/faults/long/batch_outruns_its_own_tokens.py`, and the two tests of `two_parts` in `crates/tablet/tests/owner/batches.rs`.

A batch can still fail with `40001`, and grant nothing, if its tokens are over a second old when a tablet moves, or when others' writes make a tablet checkpoint before its first part.
