# A commit failed with 53200, though its tablet had prepared it

- **Found by** a model that read the commit's code.
- **Showed:** two tablets merged while a commit that held no lease was on its way to both. The new tablet got two prepares, each with the whole share,
  and had room for one. The client was told that nothing was saved, but the participants would have committed had the gateway died before its abort arrived.
- **Cause:** each of the two requests took itself for the only copy, so its unsaved refusal passed for the tablet's vote.
- **Fix:** once a prepare has gone to a merged tablet, any error but a conflict gives `40003`, and the participants decide.
- **Cost:** such a commit's rows stay held for about 2 s.
- **Test:** `two_prepares_at_a_merged_tablet` in `crates/tablet/tests/budget.rs`. It shows the `53200`, and that the one prepare commits. No test kills the gateway.
