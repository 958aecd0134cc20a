# One node went by the old catalog after another had gone by the new (open)

- **Found by** a model that reviewed the known limits.
- **Showed.** A `REVOKE` committed, and its node died before it had told all the others. One node refused the role, and another then still served it.
  The `REVOKE` itself was never acknowledged. Views and a dropped `CHECK` did not show it.
- **Cause.** A node trusts its copy for 3 s after a check. A change waits that out before it answers, but can be seen before.
- **A fix, not yet built.** End all trust before the commit, and give none while the catalog's version is leased. While a node is down,
  each change would then hold its tables for 3.4 s.
- **Test.** `tests/faults/open/old_definition_after_new_one.py`.
