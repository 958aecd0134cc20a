# `accept-loss` could not be confirmed while clients wrote

- **Found by** a model that tested the fixes to `accept-loss`.
- **Showed.** An index's log was lost, and inserts into its table went on. Every code was refused.
- **Cause.** Each insert stayed undecided in the table's tablet and added its key to the list that the code stood for.
- **Fix.** The code stands for the tables of such commits, and their keys are shown after the list. A commit that turns up between two runs
  began after the loss, so it was never acknowledged. No key is left out, since any of the others may have been.
- **Test.** `tests/faults/fixed/accept_loss_code_changes_under_load.py`.
