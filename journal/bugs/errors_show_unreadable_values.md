# errors_show_unreadable_values

**Found by** a model that tested limits and rights.

**How it showed.** A role without SELECT saw stored values in constraint errors.

**Cause.** The details were always added.

**Fix.** They are left out for such a role.

**Test.** `tests/faults/fixed/errors_show_unreadable_values.py`.
