# An undecided change to the catalog blocked `accept-loss`

- **Found by** a model that tested the fixes to `accept-loss`.
- **Showed.** A log was lost during the commit of a `TRUNCATE`. `accept-loss` could not read the names of the tables, and after a cold start no table answered.
- **Cause.** Reads of the catalog wait for that commit, which only `accept-loss` can end.
- **Fix.** It first asks for the undecided commits. If one writes to the catalog, the names come from a spare copy.
- **Test.** `tests/faults/fixed/undecided_ddl_blocks_accept_loss.py`.
