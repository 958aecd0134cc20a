# Checks before 0.6.0

The first four sections were run by a model that wrote none of the code, and all on 32 shared cores. Builds had overflow checks, or were quick ones. No run lost data. One of [the simulator's](#the-simulator) gave a wrong answer.
`67a6b5b9` lacks the last changes to reads by index and to writes under a token. `db6cffb1` has them.

## `tests/faults/long`

All 202 scripts ran on `67a6b5b9` or `affe32cf`, at a load average of 70 to 180. Of the quicker ones on indexes, unique values, tokens and the upgrade, 32 ran again on `db6cffb1`, and passed.
The 32 outside reproductions of 0.5.0's faults pass on `67a6b5b9`. These failed at first:

| Scripts | Cause | Now |
|---|---|---|
| Six that mix this release with 0.4.0, `overwritten_segments_look_healthy`, `one_zone_of_three_stops_tablets` | Outdated | [Mended](changed-tests.md#long-scripts-before-060), and pass |
| `keyless_ids_repeat_beside_a_silent_owner` | `40001`, with nothing saved, in both runs. On 0.5.0, one case of twelve did the same, where the script had paused three of the tablet's stores | Mended, and passes |
| Three on small disks, `node_removed_with_shards`, `batch_outruns_its_own_tokens` | No `mkfs.btrfs`, `mkfs.xfs` or `lg-sim`; probably two labs of one name | Pass with those put right |
| `named_batch_ends_before_reply` | One batch of 400 ms had ended, at a load of 166 | Passes at 75, as 0.5.0 does |
| `join_starves_beside_busy_cores` | No answer in 150 s, twice, at 120 to 165. There 0.5.0 passed, in 149 s all told | Passes at 100, in 72 s. 0.5.0 took 88 |
| `join_leaves_a_slow_node` | It needs an idle machine. The join left the node, but took 2.3 and 2.6 times as long, where 1.5 is allowed. 0.5.0 took 2.8 | **Not shown to pass** |
| `claim_walks_drained_tablets_in_turn` | 9 requests, where 7 are allowed, with 7 tablets left after 45 s. Why no more had merged is unknown | **Failed one run of three** |

## Earlier releases

The 13 tests of `cluster/formats.rs` pass on `affe32cf`. The real programs of 0.1.0 to 0.5.0 also each wrote 198,020 rows, with an index and a view. That build read the same from their directories,
their backups, and the archives of the two that have any. `finalize` refused the shared keys of the first four, as the manual says.

## The upgrade from 0.5.0

Eight nodes of the real 0.5.0 ran under the clients and checks of `tests/promises`. All went forward one by one, two were killed, all went back, four went forward, and two were paused.
Then came the rest, `finalize` beside a kill, two old disks, and kills of two and of all.

| To | Mix | Operations | Result |
|---|---|--:|---|
| `affe32cf` | `orders` | 80,291 | Every check passed |
| `db6cffb1` | `badges` | 44,758 | Every check passed. A first try stopped before any upgrade, since it set `leasegrid.express_steps`, which 0.5.0 lacks |
| `db6cffb1` | `orders` | 81,010 | **One `restart-failed-request`.** All other checks passed |

That request was a read of one second, which failed with `72000`. Its snapshot was taken in the 0.1 s in which tablets opened new logs, because a restarted node had joined again. Seven nodes ran the new release, and version 5 was active.
The cause is unknown, and so is whether 0.5.0 alone does the same.

## The lab

One run each, beside the full check, and smaller than the defaults. At these loads the latencies say little about the product.

| Scenario | Build | Load | Verdict |
|---|---|--:|---|
| `machine-loss`, `restart`, `rebuild`, `failover`, `zone-loss`, at 300 updates a second | `db6cffb1` | 80 to 210 | Held |
| `placement`, `packet-loss`, `slow-node`, `stand-in` | `db6cffb1` | 45 to 90 | Held |
| `growth` | `db6cffb1` | 60 to 90 | Its four promises held, though our limit of 300 s interrupted it |
| `slow-coordinator` | `db6cffb1` | 80 | **Broken:** the other query took 36 ms, against 20 alone. Cause unknown |
| `main-job`, at 2,000 a second | Both | 115; 180 to 265 | **Broken:** renewal p99 of 224 ms; then 758, and not all updates were answered. On 0.5.0 at 185, 545 and the same verdicts |
| `partitions`, at 2,000 a second | `67a6b5b9` | 145 | **Broken:** speed did not return. Nor did it on 0.5.0, at 270 |
| `failover`, at 2,000 a second | `67a6b5b9` | 160 | No verdict: the load ended before the faults did |
| `paused-holder` | `67a6b5b9` | 160 | **Broken:** renewal p99 of 2,147 ms. On 0.5.0 at 195 to 280, 754. The gap is not explained |
| `shuffle-flood` | `67a6b5b9` | 115 to 170 | **Broken:** renewal p99 over 200 ms beside joins and the repair |

Not run: `writers`, `overload`, `slow-link`, `ill-machine` and `late-packets`.

## The simulator

It had only idle cores, so **100,000 seeds were not reached.** Of each 5,000, 3,600 had mixed faults, 500 zones, 200 a log alone, and 100 each ordeal.

| Build | Seeds | Failures |
|---|--:|---|
| `9aa9dfaa` | 15,000 | `slow-node` 1020012: [the checker was wrong](changed-tests.md). `placement` 1010041: shards still moved at the end, presumably for two tablets that had merged 13 s before |
| `67a6b5b9` | 5,000 | None |
| `db6cffb1` | 29,600 | 3022339: [a wrong answer, now fixed](bugs/fetch_overtaken_by_a_flush_revives_a_row.md). `zone-loss` 3000009: a scan that began as a zone lost power failed with `58000`, where the ordeal allows no failure |

The `placement` and `zone-loss` seeds are left as they are.

## Fuzzing

Eight targets ran for ten minutes each, among them the new `routines`, `replication` and `manifest_edits`, and four for five. That was 286 million inputs on `a3a542b4`, with no failure. No target reads segments or a whole tablet's log.

## The full check

At a load of 140, `a_full_disk_refuses_rows_and_loses_none` once failed with "writes still succeed". Its overflow tables had all begun to refuse rows, so presumably nothing filled the journals' spare files, and twenty small writes fitted there.
It then passed 48 runs of 48, and `9aa9dfaa` 32 of 32. It is unchanged.
