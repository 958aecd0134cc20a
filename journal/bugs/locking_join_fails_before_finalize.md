# A locking join failed until an upgrade was finalized

- **Found by** a model that tested the first fix in [skip_locked_takes_reinserted_row](skip_locked_takes_reinserted_row.md), which brought it in.
- **Showed:** a needless `40001` for an updated row.
- **Cause:** owners cannot be asked yet, which made every row suspect.
- **Fix:** until then it goes by its grants alone, as 0.4.0 does.
- **Cost:** see there.
- **Test:** `tests/faults/long/locking_join_fails_before_finalize.py`. `skip_locked_join_fails_for_other_rows_key.py` is a quick test of the same guess.
