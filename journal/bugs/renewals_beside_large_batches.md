# Renewals beside large batches

- **Found by** a model that looked into `renewals_past_the_peak`.
- **Showed:** beside batches of 100,000 explicit leases, other holders' renewals had a p99 of 502 ms. On a loaded machine the healthy owner was also replaced, four times in a row.
- **Cause:** two things stopped core threads. An owner granted or released a whole request in one step, for up to 1.1 s in a lightly optimized build. And a store confirmed
  epochs under the lock that its journal's thread holds while it goes through a tablet's fences, for up to 0.8 s.
- **Fix:** a gateway sends a batch's grants, releases and revocations in parts of 1,024, each a request of its own, and a tablet runs one such step a turn. A part frees only its own
  keys of the transaction that holds the batch. The gateway renews early parts while it waits for later ones, and gives all back if one fails, as it does across tablets.
  A store keeps its open logs under a lock of their own (`shard/src/open.rs`). Seals and sweeps wait for the other lock without blocking their thread.
- **Result:** a p99 of 20 to 26 ms on an idle machine, and 79 and 134 at load averages of 140 and 118.
- **Cost:** a batch's first terms start before its last part is granted, so one whose `ttl` is only a few round trips is likelier to fail with `40001`.
- **Test:** `tests/faults/long/renewals_beside_large_batches.py`, `owner batches`, and `it_confirms_and_reports_while_the_journals_thread_is_busy` in `shard/src/store.rs`.

A split or a checkpoint still copies a tablet's leases in one step, which took up to 127 ms at that load. A tablet splits at 50,000, which bounds it.
