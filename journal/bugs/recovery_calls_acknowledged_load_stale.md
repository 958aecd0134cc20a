# Recovery dropped an acknowledged load as stale

- **Found by** a model that tested the log's recovery.
- **Showed.** An `INSERT` and a `COPY` around it were acknowledged. The owner and two stores died before the decision was logged, and one came back empty. All 100,001 rows were gone, and `status` was healthy.
- **Cause.** The prepare's record fenced the row by its token, and the load's gap by a higher one. A store that had taken the record had raised both. Asked by a recovery whether it would refuse the record,
  it found the row's fence outranked, by the record itself. It refused a resent copy for the same reason, which ended the epoch.
- **Fix.** `Fence::highest` leaves each key under only its highest token. An owner sends that, so no store of any release holds one fence against another.
  A recovery also asks about that, for a whole payload at once, which covers the logs that 0.4.0 has written. There the row and the gap can be in different records.
- **Tried.** A store could skip the check for a record that it has. But it may have refused one record and taken the next, so it would need an index of its records.
- **Cost.** A sort of a load's fences, in its prepare. A log of 0.4.0 that 0.4.0 recovers still has the bug.
- **Test.** `tests/faults/fixed/recovery_calls_acknowledged_load_stale.py`. `crates/log/tests/old_disks.rs` gives such a record every fate of six stores.
  `lg-sim run --log-alone` writes them through broken connections, and with `--zones` into crowded logs.
