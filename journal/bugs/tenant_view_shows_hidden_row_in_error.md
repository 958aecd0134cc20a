# An error showed a row that its view hides

- **Found by** a model that tested roles and privileges.
- **Showed:** a cast over a view with `tenant = current_user` failed on another tenant's value, and printed it.
- **Cause:** a condition that needs the session or a subquery stayed in place while later ones moved beneath it.
- **Fix:** a later condition on one table that may fail stays above such a guard. A copy that passes every failing row goes ahead, and indexes serve that copy.
  A view that hides rows by a join has since been given a fence too (`optimize/fence.rs`), which `tests/clients/test_generated_rights.py` tries on workers.
- **Cost:** the rows that pass are tested twice.
- **Test:** `tests/faults/fixed/tenant_view_shows_hidden_row_in_error.py` and `condition_passes_the_guard_before_it.py`.
