# Renewals past the peak

**Renewals now keep their limit, in two steps: the reserve, and then [the waits for control](#the-waits-for-control). The script stays in `tests/faults/open`,
since the scenario also bounds the speed and delay of updates, and misses those.**

- **Found by** `leasegrid lab run overload --packets 16000 --size 500000 --seconds 4`.
- **Showed:** renewal p99 of up to 2.3 s, admitted updates of up to 3.5 s, and now and then `55L01`. Those errors are counted from updates, not from the
  long leases. We infer that an update which stalls for 3 s outlives its explicit lease. The scenario counts them as lost leases.
- **Cause:** not the links' queues, which held 2 to 13 ms. Small messages keep that queue, so the bulk budget, which aims at 0.4 ms, fell to its floor.
  A log's pages and first record are paced, so a move of under a second's writes took up to 1.8 s to read and 1.4 s to write. A renewal waits for every
  moving tablet that it names.
- **Fix:** writers have a reserve, sized by the rate of the small messages (`mux/src/reserve.rs`).
- **Cost:** past the peak, 71 to 89% of it is kept, against 79 to 103%; some 45,000 requests are now refused where few were. The peak itself
  is no lower. The main job at 25,000 a second beside joins was about the same in three noisy runs each, with bursts of 250 ms:
  update p99 of 101 to 340 ms against 88 to 553, and joins at 34 to 104% of their speed against 58 to 99%.
- **Test:** `a_queue_that_is_not_of_its_making_does_not_stall_a_large_write_among_small_ones` in `crates/mux/src/pacing/tests.rs`: 293 ms without the reserve.

## What was tried

Renewal p99 in ms, on an idle 32-core machine. Each row is one run, and a run has about 400 renewals a phase, so one slow move decides a cell.

| | Peak | Twice | Five times | Slowest read of a log |
|---|--:|--:|--:|--:|
| Before | 25 | 802 | 323 | 1,831 |
| Before, again | 28 | 85 | 2,310 | |
| Admission aims at 5 ms | 374 | 65 | 1,482 | 2,028 |
| Commits of up to 512 KiB unpaced, which would fill thin links | 110 | 176 | 335 | 159 |
| Both | 61 | 105 | 193 | 46 |
| A reserve of 20 ms, with no bound on bursts | 108 | 194 | 115 | 800 |
| Of 50 ms | 209 | 261 | 417 | 177 |
| Of 50 ms, and admission aims at 4 ms | 109 | 89 | 272 | 152 |
| Of 30 ms, for bursts of 250 ms | 235 | 270 | 307 | |
| The same | 248 | 319 | 803 | |
| The same | 1,319 | 397 | 348 | |
| **Of 30 ms, for bursts of 2 s, as it stands** | 383 | 163 | 741 | |
| The same | 166 | 137 | 1,196 | |
| The same | 28 | 99 | 758 | |

As it stands, admitted updates had a p99 of 0.4 to 0.6 s, against 1.9 to 3.5, and no lease was lost. The runs are too few to show a gain for
renewals at the peak or at five times it. With no bound on bursts, a long load beside small writes left queries 2% of a link in the model, against 12%.

## The waits for control

With renewals [answered during a move](renewals_wait_for_a_move.md), we stamped each at the gateway and the owner, and timed refreshes, Raft's confirmations and
the core threads' turns. The stamps were never committed.

- **Cause:** a stopped tablet's renewal waits for a refresh, which travelled on the commit lane and was taken from the leader's queue only between commits. With that
  fixed, one phase in six still had a p99 of 438 ms. Its refreshes took 335 ms and Raft's part under 80. A refresh also waits for the node's own map, whose changes were notifications on
  the commit lane, where they follow every large write before them.
- **Fix:** the leader answers refreshes ahead of its loop (`control/src/leader/term/refresh.rs`). They, and changes of up to 8 KiB, take the lease lane.
- **Result:** five runs on an idle machine had a p99 of 34 to 45 ms at the peak, and 83 to 170 past it. No lease was lost.
- **Cost:** none was seen. 77 to 96% of the peak was kept.
- **Test:** `plane urgency` in `crates/control`. Both fail without the fix.

## What is left

- **The margin is thin.** Of about 1,200 renewals a run, one to five took 200 to 234 ms. Nearly all were for a tablet that was serving, and we infer that they waited in the queue of a link that had run out of
  packets, since no turn took over 64 ms. Lanes cannot pass that, and only admission bounds it. A few refreshes still took up to 276 ms. Fifty machines were not run again.
- **The budget's exempt bytes feed their own queue** in the model: with small messages at 80% of 100 Mbit/s and a load beside them, renewals took 369 ms. Exempting only
  the rate that small messages have lost halved that, but failed `small_writes_that_delay_has_gathered_into_batches_keep_their_rate`.
