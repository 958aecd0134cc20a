# A moved load made a worker skip a free row

- **Found by** a model that tested the core under faults.
- **Showed:** while a tablet moved under a committing load, `SKIP LOCKED` skipped a row that only lay between its keys.
- **Cause:** the next owner inherited the load's gaps, but not that they were a load's.
- **Fix:** as in `takeover_of_prepared_delete_admits_orphan.md`.
- **Cost:** a planned move passes them on only after `finalize`.
- **Test:** `tests/faults/long/moved_load_makes_worker_skip_free_row.py`.
