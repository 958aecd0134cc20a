# A join with LIMIT showed another table's row

- **Found by** a model that tested queries against PostgreSQL.
- **How it showed.** On its second run, a join of three tables returned a payment as if it were an order. 0.5.0 was right.
- **Cause.** The rows that were read ahead for an inner walk lay in one field of the trial. If that walk never came, the outer walk's next page took them, and matched them by key alone.
- **Fix.** Each walk owns its foresight, and passes it down. The one place that takes it from the field checks its table and name.
- **Cost.** None.
- **Test.** `tests/faults/fixed/limit_shows_other_tables_row.py`, and other forms in `tests/clients/test_remembered.py`.
