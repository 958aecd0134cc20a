# A subquery ran before the `set_config` in its list

- **Found by** a model that tested the fix in [set_config_misses_its_statement](set_config_misses_its_statement.md).
- **Showed:** in `SELECT set_config(..), (SELECT ..)` the subquery used the old time zone, and its `current_setting` gave the old value.
- **Cause:** subqueries are joined to the rows before the list is computed.
- **Fix** (`query/src/bind/steps/settings.rs`): if the subquery may depend on a setting, the call and what precedes it become a step beneath the join. That is done for a select list and for an insert's `VALUES`. A query that shares its snapshot, and follows a `set_config`, counts as reading its whole tables, since its keys are not known beforehand.
- **Cost:** the session holds the rows of such a list in memory. Under `SERIALIZABLE` such a later query leases whole tables.
- **What is left:** the step runs for all rows before the subquery runs for any. So it is not made where the setting differs by row, or where it would make calls for rows that are not returned: under `LIMIT`, with `FOR UPDATE`, or in an `UPDATE`. These are [refused](subquery_misses_set_config_of_its_row.md). They need a session that can run a subquery in the middle of an expression.
- **Under `ORDER BY`** PostgreSQL's answer follows its plan: with a sort it computes the rest of the list first, and with an index it goes from left to right. Here subqueries come first, and the rest goes from left to right.
- **Test:** `tests/faults/fixed/subquery_runs_before_set_config.py`; `test_a_subquery_sees_a_set_config_before_it` in `tests/clients/test_differential_settings.py`.
