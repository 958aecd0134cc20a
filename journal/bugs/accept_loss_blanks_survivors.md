# `accept-loss` blanked rows that it had not named

- **Found by** a model that tested control.
- **How it showed.** When the closing `REINDEX` came half a minute late, up to 2,232 surviving rows became all NULL. The command exited with 0.
- **Cause.** An emptied tablet has a layout with no columns, and one that lost some rows keeps its columns, under the same version. A merge compares only versions and takes the first layout, so the next compaction wrote no columns.
- **Fix.** A tablet that has lost rows does not merge until it has a true layout again. Rows that were blanked earlier cannot be brought back.
- **Cost.** None.
- **Test.** `tablets_that_have_lost_rows_merge_only_once_they_have_a_true_layout` in `crates/tablet/tests/owner/spreading.rs`. It always shows the merge; the first script showed the harm in one run of three.
