# Checking the promises from outside

The project's own fault tests share their authors' idea of what can go wrong. So
[tests/promises](../tests/promises/README.md) was written from the documents alone, with its own workloads, by someone
who read none of the Rust. Its README lists each promise with its check, or says that there is none.

Every run has 8 nodes and `--split-kib 512`. The default mix has 28 clients, which are Python threads and reach only 200 to 400
operations a second: this looks for wrong answers, and says nothing about speed. The 32-core host was shared, at load
averages of 20 to 100, so the latencies are upper bounds. A killed process keeps its unsynced writes, so no run here is a
power cut.

## Round 1

A build from shortly before 791c815; its exact commit was not recorded.

| Seed | Where | Faults | Operations | Renewal p99 between faults | Result |
|---|---|---|---|---|---|
| 1 | Loopback | 5 | 12,245 | 132 ms | Passed |
| 2 | Lab | 2 | 11,957 | 46 ms | Passed |
| 3 | Loopback | 15 | 32,666 | 144 ms | Passed |
| 4 | Loopback | 15 | 29,831 | 99 ms | Passed |
| 5 | Loopback | 14 | 27,859 | 111 ms | Passed |
| 6 | Lab | 2 | not counted | | **Failed**: repair did not finish |
| 6, again to diagnose | Lab | 2 | 28,685 | | **Failed** the same way; the other checks passed |
| 7 | Loopback | 29 | 67,901 | 50 ms | Passed |
| 10 | Loopback | 31 | 82,766 | 48 ms | Passed |
| 12 | Lab | 9 | 73,505 | 32 ms | **Failed** the same way; the other checks passed |
| 18 | Lab | 10 | 54,123 | 45 ms | Passed |

Seeds 8 and 9 were stopped unchecked, to free the host. Seeds 1 and 2 ran before the `storm` fault was added. Seeds 12
and 18 were picked because their partitions come before their wipes.

**Repair did not finish.** Two nodes were wiped on 50 Mbit/s links. A minute later 33 tablets still had no redundancy,
and under 1 MB of about 9 MB was back. Joins and a 500-row `UPDATE` took up to 50 s, and flushes timed out on healthy nodes.
The first guess, a bulk budget that had collapsed on the busy host, was wrong: `leasegrid.links` showed full links. Each of
four nodes had sent 120 to 140 MB on the background lane, for a 10 MB table that had been loaded at once and then split
into 44 tablets. That fits each tablet repairing the whole shared segment for itself.

**A document was incomplete.** A single `UPDATE` that scans fails with `58000` when a node dies, which the guarantees
listed neither as "nothing was saved" nor as unknown. The checker holds it to "nothing was saved".

**One change to the checker followed the failure.** A restart that failed used to end the program before any check ran.
It is now a `no-progress` violation, and the rest of the record is checked too. No limit, workload or seed changed.

## Round 2

Commit 73911df, which repairs a shared segment once.

| Seed | Where | Faults | Operations | Renewal p99 between faults | Result |
|---|---|---|---|---|---|
| 11 | Loopback | 26 | 63,973 | 66 ms | Passed |
| 6 | Lab | 12 | 48,907 | 29 ms | **Failed**: one `doubled-grant` |

Repair now finishes: in seed 6, two wiped nodes were healthy again 5 s after they were killed. Seed 12 was not repeated.

**A range was granted with part of it already gone.** Just after two nodes had restarted:

| Seconds | Client | Event |
|---|---|---|
| 0.00 | A | Asks for keys 12 to 14, exclusive, for 400 ms |
| 0.76 | B | Is granted key 14, exclusive, with a higher token than A will get |
| 1.09 | A | Is told that it holds the range |
| 1.09 | A | Reads key 12 under the lease |
| 1.10 | A | Reads key 14, and gets `55L01` |

A term should run from the reply, and a lease that has ended should refuse all its keys. The times fit a range over two
tablets, whose first part expired while the second waited; that is inferred from the record alone. Fencing held, and no
stale write was saved.

The code did allow that, and a test that silences one owner in the middle of an acquire now covers it. After a slow
grant the gateway renews every part, and fails with `40001`, holding nothing, if one has ended.

## Round 3

Commit 3c01dc8, with that fix. The checker is unchanged, and each seed ran once, for 180 s.

| Seed | Where | Faults | Operations | Renewal p99 between faults | Result |
|---|---|---|---|---|---|
| 11 | Loopback | 25 | 55,599 | 61 ms | Passed |
| 6 | Lab | 11 | 52,029 | 30 ms | Passed |

## Round 4

Commit 78cf214. The earlier load never met a cut ahead of rising keys, a merge, a large `COPY` or a refusal, so the checker
gained six mixes of clients. The default mix is unchanged. Up to three runs shared six cores, with other work at times, and
the host's load average was 60 to 180. A series of inserts counts as one operation, so the inserts are listed beside them.

| Seed | Mix | Where | Threads | Faults | Operations | Reached | Result |
|---|---|---|---|--:|--:|---|---|
| 21 | `contended` | Loopback | 3 | 13 | 34,201 | | Passed |
| 22 | `contended` | Lab | 3 | 9 | 39,452 | | Passed |
| 23 | `rising` | Loopback | 3 | 5 | 10,145 | 113,356 inserts; 48 cuts ahead; 19 cuts merged away | Passed |
| 24 | `bulk` | Lab | 3 | 3 | 10,287 | 7 large loads | Passed |
| 25 | `rising` | Loopback | 3 | 15 | 40,307 | 368,387 inserts, up to 9,676 a second; 97 ahead; 59 merged | Passed |
| 26 | `bulk` | Loopback | Default | 14 | 25,310 | 32 large loads | **Failed**: one `42P01` |
| 27 | `full` | Loopback | 3 | 4 | 16,498 | 342 of `53100`; 48 ahead; 34 merged | Passed |
| 28 | `mob` | Loopback | 3 | 4 | 8,811 | No overload: 1,092 of 9,000 logins were made | Passed |
| 29 | `rising` | Lab | 3 | 6 | 16,345 | 85,229 inserts, too slow for a cut ahead or a merge | Passed |
| 30 | `mob`, logging in first | Loopback | 3 | 7 | 25,559 | 79 of `53000`; 48 ahead; 32 merged | Passed |
| 31 | `cold` | Loopback | 3 | 11 | 14,748 | 8 cold starts | Passed |
| 32 | `flood`, 50 Mbit/s | Lab | 3 | 1 | 8,039 | Links 8% full | **Failed**: `links-not-saturated` |
| 33 | `bulk` | Lab | 3 | 7 | 26,539 | 16 large loads | Passed |
| 34 | `full` | Loopback | Default | 7 | 29,701 | 2,854 of `53100`; 108 ahead; 84 merged | Passed |
| 35 | `flood`, 10 Mbit/s | Lab | 3 | 0 | 25,406 | A link full in 58 of 59 samples; renewal p99 14 ms | Passed |
| 36 | `cold` | Loopback | Default | 14 | 21,915 | 7 cold starts | Passed |
| 37 | `flood`, 25 Mbit/s | Lab | 3 | 0 | 13,358 | A link full in 47 of 59 samples, 16% on average; renewal p99 53 ms | Passed |

**A table that existed was reported missing.** In seed 26 all nodes were killed while another table was being dropped and
made. A transaction that began as its node came back was told that `payers` did not exist. A small program then did only
that, and met it in 4 of 44 cold starts. Each time all eight nodes gave that answer, and only to REPEATABLE READ transactions
whose first statement had named no table. The first guess, that any session could keep the empty catalog of a node that had
just started, was wrong. The `cold` mix was added for this, but the fault is rare enough that one pass of it proves little.

**Full links.** In seed 32 other work held the cores, and the joins, which run at idle priority, could not fill the links.
That says nothing of the database, and the check stands. `--mbit` was added so that few cores can fill slower links. In seed
35 the joined table stayed one tablet for three minutes, though it was many times the size that splits. So only its owner's
link was full, and joins took about a minute. Why it did not split is not known.

## Round 5

Commit 0d04ae9. A REPEATABLE READ transaction had kept a catalog whose refresh had timed out, which was round 4's missing
table. The checker is unchanged, and each seed ran once, four at a time, while the test suite ran on the same machine.

| Seed | Mix | Where | Result |
|---|---|---|---|
| 21, 22 | `contended` | Loopback, lab | Passed |
| 26, 33 | `bulk` | Loopback, lab | Passed |
| 25 | `rising` | Loopback | Passed |
| 30 | `mob` | Loopback | Passed |
| 31 | `cold` | Loopback | Passed |
| 34 | `full` | Loopback | Passed |

That is 220,000 operations. The missing table, seen in 4 of 44 cold starts before the fix, was seen in none of 40.

After the last fix, the same eight runs passed on a74de30, with 228,000 operations. The `flood` mix was not repeated on either commit.

## Round 6

The checker gained the mixes `archive`, `parcels` and `crush`, a `drain` fault, and `remote.py` for separate machines. The `flood`
mix gained eight joins on wide, random keys. That is more load, but it also makes `links-not-saturated` easier to pass. No limit changed.
The early builds were from the hour before 924bd6a; their commits were not recorded.

**Filling 50 Mbit/s.** At load averages of 60 to 90 the old flood used 12% of the links, and two heavier drafts 34% and 44%. All three
failed `links-not-saturated` (seeds 40, 43, 46). With 16 cores to itself, the first draft kept one link full and 36% of all (seed 44): the
node with most of the table set the pace. So half the new joins make their own rows.

**The checker's own mistakes.** Seed 46 overflowed an `integer`. Seed 48 ran `drain` from outside the node's machine, which is refused.
The run then stopped with a node down, and asked about its transaction within that lease's 3 s, which was reported as `xact-status`. With
the command corrected, seed 48 passed. So did 41, 42, 45, 47, 49, 50 and 52: 120,389 operations and 34 faults in all eight.

### On one machine, at 924bd6a

Each seed ran once, for 130 s, up to five at a time on 16 cores. The flood ran alone, for 120 s.

| Seed | Mix | Where | Faults | Operations | Reached | Result |
|---|---|---|--:|--:|---|---|
| 60 | `flood` | Lab | 3 | 26,032 | A link full in 59 of 59 samples; the busiest 96% used, all 67%; renewal p99 18 ms | Passed |
| 61 | `crush` | Loopback | 15 | 64,154 | 1,187 of `53000`; 153 cancelled writes | Passed |
| 62 | `archive` | Loopback | 16 | 57,080 | 36,737 cold lookups; 9,713 rebuilt reads; 328 changes of owner | Passed |
| 63 | `contended` | Lab | 7 | 36,265 | | Passed |
| 64 | `parcels` | Loopback | 13 | 36,120 | 193 cancelled writes; 399 revocations; 47 large loads | Passed |
| 65 | `rising` | Loopback | 13 | 26,540 | 96 cuts ahead; 56 merged | Passed |
| 66 | `archive` | Lab | 8 | 61,805 | 38,482 cold lookups; 190 changes of owner | Passed |
| 67 | `cold` | Loopback | 13 | 18,836 | | Passed |
| 68 | `mob` | Loopback | 15 | 47,230 | 852 of `53000` | Passed |
| 69 | `bulk` | Loopback | 12 | 19,500 | 28 large loads | Passed |
| 70 | `parcels` | Lab | 5 | 48,767 | 748 revocations | **Failed**: two queries hung |
| 71 | `full` | Loopback | 8 | 23,572 | 494 of `53100` | Passed |
| 72 | `contended` | Loopback | 14 | 28,461 | | Passed |
| 73 | `bulk` | Lab | 5 | 26,083 | 13 large loads | Passed |

**Two queries neither ended nor failed.** In seed 70, node 8 was cut off from 6 and 7 for 7 s. Two grouped queries began at node 5 within
about 0.3 s of the cut. Over two minutes later the cluster was healthy, a new query of that table worked, and those two were still running.
`leasegrid.links` showed their streams open between the gateway and its workers, and none between 8 and the other two. That fits workers
waiting for exchange streams that were lost with the connection before they arrived; it is inferred from outside.

It needs no other load. Make a table of 150,000 rows, start `SELECT g, count(*) FROM t GROUP BY g` through node 5 ten times a second, and
run `lab partition 8 --from 6,7` for 6 s. All 42 queries that began in the cut's first 4.2 s hung. On separate machines, 28 of 240 did.

### On separate machines

Eight virtual machines of 2 cores, and one for the clients. Their links are tunnels with 60 kB packets. A power loss drops unsynced writes.

| Seed | Build | Mix, Mbit/s | Power lost by | Other faults | Operations | Result |
|---|---|---|---|--:|--:|---|
| 51 | Early | `flood`, 50 | 1, 2 | 2 | 22,227 | **Failed**: `no-progress`. Renewal p99 22 ms on a full link |
| 53 | Early | `flood`, 200 | 1, 2, 8 | 3 | 35,445 | **Failed**: `links-not-saturated` |
| 54 | Early | `archive`, 200 | 2, 8, 1, 8 | 2 | 83,177 | Passed |
| 55 | Early | `parcels`, 200 | 8, 2, 8, 4, 8 | 2 | 33,666 | Passed |
| 56 | Early | `crush`, 200 | 8, 2 | 2 | 58,414 | Passed, but met no `53000` and cancelled no write, so both workloads were made harder |
| 57 | Early | `crush`, 200 | | 0 | 22,222 | Passed |
| 81 | 924bd6a | `flood`, 50 | 1, 2 | 2 | 46,559 | **Failed**: `no-progress`. Renewal p99 18 ms on a full link |
| 81 | 924bd6a | `flood`, 50 | 2, 8 | 1 | 49,765 | **Failed**: `links-not-saturated` |
| 82 | 924bd6a | `archive`, 200 | | | | Void; see below |
| 82 | 924bd6a | `archive`, 200 | 2, 8, 1, 8 | 2 | 77,210 | Passed |
| 83 | 924bd6a | `parcels`, 200 | 8, 2, 8, 4, 8 | 2 | 32,917 | Passed |

Each failed flood passed every other check: no write was lost and no answer was wrong.

**Joins did not finish between faults.** Twelve joins that share 50 Mbit/s take 10 to 50 s each, and a fault starts them again. With a fault every 25 s
(seed 51), and then every 50 s (seed 81), no join of `cargo` finished for 90 s. That ended the load before the later faults. In both runs the joins
finished within 40 s of the last fault that they met. The local driver waits for recovery before it strikes again, and these fixed
plans did not, so the plans were wrong. With the checker unchanged and 96 s between faults, the slowest recovery took 73 s.

**Joins leave these links half empty.** They used 42 to 48% of 50 Mbit/s, and 37% of 200, with cores to spare. Plain TCP between all pairs
got 99% of 200. The cause is not known; the transport may take the tunnels' jitter or large packets for a queue. So on separate machines,
only 1,679 renewals in two runs, and 29 in each of two others, were timed on a link that was 80% full.

**The void run** looked like the loss of every table. The previous run's plan had not ended, and it restarted the nodes on another directory
before the clients began. This run's first cold start then went back to its own, empty directories. The nodes' logs show both starts.

### After the fix

`83c11b1` fixes the hang ([query-exchange.md](query-exchange.md)). On it, with the checker unchanged, the small reproduction hung nothing in three cuts,
and seed 70 passed. So did one run of each other mix (seeds 81 to 89), `flood` on 50 Mbit/s included: 292,637 operations in all. These runs were made by
the author of the fix, and none was on separate machines.

## Round 7

Release 0.1.0 passed every mix, and could still lose data. The faults struck only processes, links and a cluster's own disks, and no
client changed a leased table, a role or a sequence. The README had said "Not checked" of most of that. Six mixes now cover it. They were
written from the documents and from known reproductions, again without reading the Rust, so they show little about kinds of fault that nobody has thought of.

**Reusing the checks.** `remodel` changes `chains` itself and keeps its marks, savepoints go into the ledger's transfers, and a restored cluster is
recorded as if it were the same one. So the exact checks of order and snapshots apply unchanged. Tables of their own were only argued: each needs a
checker of its own.

Load averages were 40 to 75. Each run was made once, and started faults for 30 to 170 s.

| Mix | Seed | 0.1.0 | Since (4941c45 and 75e592c) |
|---|--:|---|---|
| `remodel` | 101 | 87 `stale-write`, 224 `doubled-grant`, 201 `leased-read-behind`, 90 `lease-inherited`, 50 `forbidden-act` | Passed; so did 110, in the lab |
| `rules` | 102 | 3,800 `sequence-repeats`, 1,024 `old-rights`, 182 `not-a-snapshot`, 39 `refused-write-saved`, 25 `forbidden-act` | Passed; so did 108, and 109 in the lab |
| `stalls` | 106 | 4 torn SERIALIZABLE reads, and the faults of roles | Passed |
| `turnover` | 103 | Tablets unreadable after three removals and two wipes | Passed, before the plan gained two faults; 107 passed with them |
| `strangers` | 104 | 2 `foreign-disk-admitted` and 2 `foreign-disk-altered`, segments included; the earlier cluster then took no writes. The new one lost nothing in this run | **Failed** twice: `foreign-disk-altered` |
| `dates` | 105 | Negative tokens and torn joins; then every node exited | Passed |

The ten older mixes passed once each on 75e592c (seeds 111 to 120), with one to seven faults a run. The flood had a full link in 57 of 59 samples, and a renewal p99 of 28 ms.

**A refused disk was written to.** The node exited with code 5, but had first added to its store's journal, in all nine faults. On an idle disk that was one frame. Nothing
was lost: the earlier cluster started from those disks with all its rows, which became a check too. But the promise is "left untouched", so the byte check stayed, and 986f413 fixed the node.
On 543050f, `strangers` passed with the same seed, and so did `dates` (121) and `turnover` (122).

**The checker's own mistakes.** `rules` met no torn single statement on 0.1.0: its table had five tablets, and few pauses fell on a reader. That table is now smaller, and `stalls` only pauses.
`strangers` on 0.1.0 ended in a traceback, when the earlier cluster would not start. That is now reported as `no-progress`.

**Weak evidence.** In 0.1.0 `remove` declared a node lost and promised no redundancy, so its `turnover` failure shows the old command's danger, not a broken promise. That run ended before it
reached the timer's removals and the outage. `wrongly-removed` has so far failed only doctored records. A wrong monotonic clock is not injected: it may end leases early,
which `lease-ended-early` would have to excuse.

## The repeat on the last code

At `c8c9934`, after the work on speed, the unchanged checker passed all 15 mixes on loopback, and `rules`, `remodel` and `flood` in the lab. Each ran once, for 30 to 150 s, on an
8-core machine of its own. Renewal p99 on full links was 30 ms. No run had separate machines or power loss.

## Round 8

The work on indexed writes, small queries, waits, memory and admission made new promises. Three mixes cover them: `orders`, `squeeze` and `twins`. They were written
from the documents alone. Each run had an 8-core machine of its own, but for the first of `twins`. The build was from about 26b3afe.

**Making answers exact.** Comparing an index with its table under load needs one snapshot, and so misses a single statement that tears. So a pier's rows and
index entries all follow from one version number, and any one read can be judged alone. An update would heal an entry that a build had missed, so builds are also checked
on orders, which are updated only once. Write skew needs no search for cycles: each transaction takes the first free slot, and a slot that is taken twice proves it.

| Runs | Result |
|---|---|
| 100,000 simulator seeds, and 1,000 of each ordeal | Passed |
| Fourteen of the earlier eighteen, with the same seeds | Passed |
| `mob` 117, `crush` 118, and `remodel` 110 in the lab | **Failed**: one `xact-status` each |
| `flood` 120 | **Failed**: `links-not-saturated` |
| `orders` 131, 134 and 135, and 133 and 136 in the lab; `squeeze` 132 and 137, and 138 in the lab | Passed, 131 and 133 only once the checker's mistake below was mended |
| `twins` 117 | **Failed**: 12 `false-holder` |

**Silence passed for a holder.** `pg_xact_status` said `committed`, and then `in progress`. Each such call took 4.1 to 4.2 s, while three nodes were paused or its own was cut off.
A request that may not wait had newly learnt to give up on a silent owner, and that was read as "taken". `twins` was written after this, and showed the
same of `lease_try_acquire`. The simulator and the project's own tests had passed.

**A flood that did not fill its links.** One was full in 12 of 59 samples; for much of that run all sat at 50 to 75% alike. Nine more floods were run to diagnose it, beside nine of
the build before this work. They had a full link in 41 to 57 samples, against 53 to 58. Mean use was no lower. The cause is not known, and the check stands.

**The checker's own mistake.** When the commit at a pipeline's Sync fails, psycopg raises an error of its own, and then gives each statement the answer of the one before.
That looked like lost writes. It does the same with a deferred constraint on PostgreSQL 18. The client now records the server's error, and connects again.

### The repeat on 4e107b4

With silence no longer read as a holder, all 28 runs above and of `twins` passed, and so did four more floods. The five floods had a full link in 35 to 57 of 59 samples.
Nothing was changed for them, so that failure may return. Each ordeal passed its 1,000 seeds. No run had separate machines or power loss.

**One of 120,000 simulator seeds failed.** In seed 17822, on six nodes with links cut, two snapshots each had a write that the other lacked. Both had run for over 6 s, across two
takeovers. One saw a row's move but not a later write to another row, and the other the reverse. The seed replays on that build, and had passed on the one before. The outside checker has not met this.
It was a fault of the product, and [is fixed](serializable-reads.md#a-read-of-the-latest-rows-was-no-cut-either).

### The repeat with that fix

100,000 seeds passed, and so did 25 of 26 runs. **`crush` with seed 118 reported a doubled grant.** A range of three keys, with a term of 150 ms and no renewal, lay in two tablets. It expired at one, where
its last key was granted again. 70 ms later its holder read its first key at the other tablet, and was not refused. No key had two holders. The manual allows this for a range that is left to expire, and the check
does not, since it takes any use of a range as a use of all its keys. Neither has been changed: one of the two must be.
The product [was changed](bugs/half_a_range_outlives.md) later.

## Round 9

For 0.4.0 the checker gained four mixes: `upgrade`, `secrets`, `mirrors` and `yard`. They were written from the documents, by a model that had written none of the product.
It read the source for the size at which all nodes share a change. A feed's copy and an archive's restore are recorded as audits of the ledger, so the exact check
of snapshots applies to them. A dropped connection used to be excused by any earlier death of its node, and now only by one that it lived through.

**Each new check can fail.** All fail doctored records, and three real runs were sabotaged:

| Sabotage | Reported |
|---|---|
| A rolling upgrade with SIGKILL for SIGTERM | 4 `restart-failed-request` |
| A feed's reader that sometimes keeps its old cursor; restores to a slightly later moment | 24 `wrong-answer`; 4 `wrong-moment` of 4 |
| A zone is wiped, but the nodes were told of no zones | `no-progress` |

**One check was given up.** It asked whether nodes refuse an old key. Its first form took "0 of 8 nodes are up" for a yes, and failed seed 202. The second
could not load the key, whose form OpenSSL does not read. The cluster tests cover refusals of old secrets.

The host was shared, at load averages of 26 to 225. In several later samples its hypervisor also took 42 to 56% of the processor time.

| Build | Mixes and seeds | Result |
|---|---|---|
| 2cd1db75 | `yard` 201, `mirrors` 203 | Passed |
| 7453c59a | `secrets` 206, `upgrade` 207, `orders` 208, `yard` 209, `zones` 210 in the lab and 215, `mirrors` 211, `archive` 212, `kin` 213, `bulk` 214 | Passed |
| 7e92b5a8, three threads | `crush` 219, `rules` 220, `remodel` 221, `turnover` 222, `cold` 223, `parcels` 224, `stalls` 225, `rising` 226 | Passed |
| cc60bc95 | `twins` 227, `strangers` 228, `dates` 229, `full` 231, `squeeze` 232, `yard` 233 | Passed |
| cc60bc95 | `contended` 230, in the lab | **Failed**: `no-progress` |

**Joins crawled on a starved host.** In seed 230 two joins took 125 s, where 90 are allowed. Their answers were right. Three labs then ran those clients side by side with no fault,
on 0.3.0, 2cd1db75 and cc60bc95. The median join took 22 to 23 s on each, with bulk budgets of 8 to 43 kB. So it is not new. That fits a transport that takes the
lab's starved delay line for a queue, which is inferred. Loads starve too: a change of 250,000 rows took up to 61 s in seed 209.

### The lab's scenarios

Each ran once on that host, beside the mixes. None gave a wrong answer or lost a write. Those that missed a time limit are not judged by this: they need an idle machine.

| Build | Scenarios | Result |
|---|---|---|
| 7e92b5a8 | `failover`, `zone-loss`, `rebuild`, `restart`, `machine-loss` | Passed |
| 7e92b5a8, at a load of 50 to 100 | `paused-holder`, `partitions` | **Missed**: renewal p99 1,036 ms; updates over 1 s after healing |
| cc60bc95, at a load of 12 to 44 | Those two again, `main-job`, `slow-coordinator`, `placement`, `growth` | Passed |
| cc60bc95 | `shuffle-flood` | **Missed**: renewal p99 212 to 641 ms in three phases, on links that were 7 to 17% used |
| cc60bc95 | `packet-loss --size 100000 --rate 100mbit` | **Missed**: 240 and 1,794 ms. Then, beside four other clusters, renewals fell 50 s behind their schedule and never caught up. No lease was lost |
| cc60bc95 | `writers --machines 12 --rate 200mbit` | **Missed**: p99 22 s beside joins and 6 s without; `COPY` at 9 and 24% of its speed |
| cc60bc95 | `slow-node` | **Missed**: 87% of a peak of only 1,742 a second |
| cc60bc95 | `overload --packets 16000` | **Missed** its latencies, as is known. It kept 93 and 97% of its peak |

### Earlier releases

Each of 0.1.0, 0.2.0 and 0.3.0 wrote 254,546 rows, with indexes, a view, a role and a lease, took a backup, and was stopped. 7453c59a gave the same checksums from its
directories, again after two were wiped, and from the backup. The lease could be renewed, and tokens and the sequence rose.

### The repeat on the last code

On a release build of ec3b69c1 every mix ran once, starting faults for 60 s, up to seven at a time (seeds 240 to 265). All passed but `flood`, which should run alone and **failed**: `links-not-saturated`.
Seed 230 passed in the lab, though nothing had been changed for it. The three earlier releases opened whole again.

Once the host was quiet, at a load of 1 to 16, four ran again, one at a time. `flood` passed with the same seed: a link was full in 29 of 59 samples, and renewals' p99 was 27 ms.
`packet-loss` passed, with at most 64 ms. So did `slow-node`, but at 236% of its usual peak, so the host was still uneven. **`writers` missed again:** beside joins its
p99 was 743 ms, against 110 alone, and a `COPY` into an empty table kept 14% of its speed. The cause is not known, nor whether it is new.

### Power cuts

A small commit now takes one round of syncs. Is every acknowledged one still there when unsynced writes are dropped, on two machines and on all eight? A killed process keeps
those writes, so only separate machines can say: eight, and one for the clients.

They ran ec3b69c1 on two cores each, under `orders` with seed 902, for 130 s. Two lost power, and then all eight did three times. Every check passed, on 92,423 operations
with 760,846 inserts. The slowest recovery took 15 s, the outage included.

## Round 10

For 0.6.0 the checker gained `--power`, `--role` and `--tiny`, and four mixes: `cells`, `wired`, `migrate` and `badges`. A model that had written none of the product wrote them, from the
documents and the authors' notes of what they feared. **No run lost an acknowledged write within the promised faults, and none gave a wrong answer.**

A second checker, which is not in this repository, ran beside it. Its faults overlap, three at a time, and it has its own power cuts and exact models. The host was shared, at load averages of 25 to 190, and one cluster ran at a time.

**Each new check can fail.** They fail 31 doctored records. And with `fsync` made to do nothing, the first power cut under `--power` left a cluster that could not start.

### Before the last code

On a3a542b4 and on builds of the changes after it, 28 runs of the mixes passed, and 10 of the second checker. They had up to 1,200 tablets, and one of the latter 4,636 splits. Three ran in the lab.
Trial variants, which were not kept, queued large shuffles, ran 20 lone users of tokens, and upgraded the real 0.5.0 beside `badges` and `cells`. These failed:

| Run | Reported | Cause |
|---|---|---|
| `orders` 819, `--tiny --role`, 2,400 tablets | `no-progress` | `REINDEX TABLE CONCURRENTLY` took 56 and 67 s beside its writers |
| `cells` 848, `--power` | `no-progress` | Two changes of definition took 54 and 66 s, beside writes of up to 24 s |
| `mirrors` 822, with all three options | `no-progress`: `53000` for 90 s | One table stayed one tablet. By its files' dates, a flush of it into over 1,000 tiny segments took two minutes, and earlier faults had cut it short |
| `wired` 815, `wired` 820 in the lab, and a first `mirrors` 822 | Errors | The new code's own: libpq takes an idle session's `08006` for a notice; PostgreSQL could not read root's home; a client needed a superuser |
| The second checker's models, 803 | Six wrong answers | Its own: the rows were right, and its model was unsorted |
| The same, 842 | A table could not be read, with `58000` | Three disks were lost: see below |

The first two fit builds that [give way to open transactions](index-builds.md) on a starved host, which is inferred. No limit was changed for them.

**A copy that was never synced.** In seed 842 a node's directory was put back from an old copy, and the cluster became healthy. 17 s after the copy all nodes lost power, and that node found 558 files damaged,
all of them from the copy. Six seconds later two others were wiped. The cluster refused to read what was gone. Both checkers now sync such a copy, and the guarantees say to.
A node could sync its whole directory as it starts, as PostgreSQL does after a crash. That was not tried.

### The repeat on db6cffb1

It was built with overflow checks. Two later fixes, of PL/pgSQL's loops and of published tables without a key, were not in it. The full test suite ran beside it, so most mixes started faults for only 12 s, which is one to three faults.

| Runs | Faults | Result |
|---|--:|---|
| `badges`, `wired`, `migrate`, `bulk` and `contended`, with `--power --role` | 9 | Passed |
| The 22 other mixes on loopback, of which `cells` met no fault | 31 | Passed |
| `upgrade` from the real 0.5.0, beside `badges` and `cells` | 6 | Passed |
| `orders` 819 again, with 2,400 tablets, and `cells` 848, at loads of 40 to 60 | 7 | Passed. Nothing had been changed for them, so those misses may return |
| The second checker, with power cuts, an ordinary role and delayed links | 17 | Passed |
| Its models, with seed 842 and synced copies: 76 power cuts | 50 | Passed |
| `flood`, in the lab | 0 | **Failed**: `links-not-saturated`. One was full in 11 of 53 samples, and renewals' p99 was then 32 ms. It should run alone, and was not repeated |

The mixes recorded 227,000 operations. No run had separate machines.
