# `accept-loss` could keep half of a commit

- **Found by** a model that read the code and the manual.
- **Showed:** in a test of the tablets, one participant had applied a commit when its hub was lost. The others were named, and rolled it back.
- **Cause:** over 16 tablets, each asks only the hub.
- **Fix:** the assessment asks every owner about each stuck commit, and completes those that any tablet knows to have committed.
- **What remains:** a commit that no surviving tablet has heard the end of is still named and rolled back, though it may have been acknowledged. The survivors hold the same if the lost tablet refused it for a stale token, and then committing would be a stale write.
- **Cost:** two more messages to each owner, after `finalize`.
- **Test:** `a_commit_that_one_tablet_has_applied_outlasts_its_hub` in `crates/tablet/tests/owner/losses.rs`. No script of real processes aims a gateway's death between two of its messages.
