# A stable AFTER trigger failed a statement whose two writes reach one row

- **Found by** a model that tested [the statement's scope](../statement-scope.md). No release had it.
- **How it showed.** `27000`, "already modified by a function", though no function had run.
- **Cause.** Any stable code now has a statement hide its own writes, and that flag also said that a function may have written meanwhile.
- **Fix.** Only code that interrupts the statement can have.
- **Cost.** None.
- **Test.** `tests/faults/fixed/stable_after_trigger_fails_two_writes_of_a_row.py`.
