# currval stayed behind after an insert that skipped rows

- **Found by** a model that reviewed earlier fixes and tested beside them.
- **Showed:** after a `RETURNING` that read `currval` behind a subquery, later statements got the draw of the last returned row.
- **Cause:** recalling a row's draws overwrote the session's own.
- **Fix:** they go to a copy, which lasts for the statement.
- **Test:** `sequence_steps.story`.
- **Pipelined writes** share one statement's state, but cannot have such a copy. Draws are recalled above a sort, so the write below it is a stage, and no write with a stage runs ahead.
