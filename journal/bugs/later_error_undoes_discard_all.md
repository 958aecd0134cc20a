# A later error in a pipeline undid `DISCARD ALL`

- **Found by** a model that tested clients and drivers.
- **Showed:** a pool's next user had the last one's settings, if its first statement failed in the same pipeline as `DISCARD ALL`. An answered
  `CREATE INDEX CONCURRENTLY` was undone in the same way.
- **Cause:** they stayed in the pipeline's implicit transaction until its Sync.
- **Fix:** `DISCARD ALL` and the `CONCURRENTLY` commands commit before they are answered. As in PostgreSQL, the latter now fail with `25001` in a
  message of several statements, or behind a `SET` in a pipeline. `VACUUM` does nothing, so there is nothing to undo.
- **Test:** the two `test_nothing_later_undoes_*` in `tests/clients/test_differential_pipelines.py`.
