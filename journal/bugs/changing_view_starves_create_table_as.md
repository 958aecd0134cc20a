# A changing view starved `CREATE TABLE AS`

- **Found by** the test of [create_table_as_reads_through_old_view](create_table_as_reads_through_old_view.md).
- **Showed:** `40001` after ten tries beside a job that replaced its view.
- **Cause:** nothing made the view's change wait.
- **Fix:** its second try [leases its views](replaced_view_lets_old_rows_commit.md), and keeps them if it must plan again. The first does not, since it needs the catalog
  last, and so could deadlock with a migration that has that already.
- **Cost:** the change then waits for it.
- **Test:** `tests/faults/fixed/changing_view_starves_create_table_as.py`.
