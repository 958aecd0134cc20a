# pieces_share_rows

**Found by** a model that tested queries.

**How it showed.** With a stage and a body that each looked rows up for the engine, the second read the first one's rows, even of another table. An UPDATE committed on them.

**Cause.** Each part numbers its pieces from the same start, and the rows were cached by that number for the whole statement.

**Fix.** Rows that the session gives are cached for one query only.

**Test.** `tests/sql/stages.slt`.
