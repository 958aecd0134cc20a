# A session whose temporary table was dropped emptied the permanent one

- **Found by** a model that tested pauses of nodes.
- **How it showed.** After a pause of 19 s, a session made another temporary table and went on. Its `DELETE` then meant the permanent table.
- **Cause.** A definition checked the session against its old catalog, and then worked on a newer one, where it made the lost schema again under the same number. `DROP TABLE` and `TRUNCATE` could reach the permanent table likewise.
- **Fix.** An editor checks the session against every catalog that it takes. A first temporary table whose commit has an unknown outcome counts as made.
- **Cost.** If it was not, that session ends with `57P01` once anything else is defined.
- **Test.** `tests/faults/fixed/lost_temporary_table_exposes_permanent_one.py`.
