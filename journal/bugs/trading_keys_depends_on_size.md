# trading_keys_depends_on_size

**Found by** a model that wrote the generated tests.

**Showed.** `UPDATE t SET id = id + 1` worked for ten rows, and failed with `23505` for 3,000.

**Cause.** Keys were freed before they were filled only within each batch of 1,024 rows.

**Fix.** A key that a later batch frees is freed by the batch that fills it. In PostgreSQL the outcome depends on the order of the rows on disk. Here it follows the SQL standard, as small statements and loads already did.

**Cost.** A statement of several batches hashes each key that it frees or fills once more.

**Test.** `tests/faults/fixed/trading_keys_depends_on_size.py`.
