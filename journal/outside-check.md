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
