# A pipeline's block began at the wrong statement

- **Found by** a model that tested clients against PostgreSQL 18.
- **Showed:** without `BEGIN`, `DECLARE` was refused as the last statement of a pipeline, and it and `LOCK TABLE` were accepted as the first. `VACUUM` and `DISCARD ALL` ran after a `SET`.
- **Cause:** each command had its own test, by what followed it. PostgreSQL 18 opens a block once the first statement has run.
- **Fix:** one test, `is_outside_block`, which follows that rule. It first made an exception after `VACUUM`, as its test did, and PostgreSQL 18 makes none.
- **Cost:** a pipeline that begins with either needs `BEGIN`.
- **Test:** `test_a_pipeline_is_a_block_from_its_second_statement` in `tests/clients/test_differential_sessions.py`.
