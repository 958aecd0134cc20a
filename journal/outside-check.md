# Checking the promises from outside

The project's own fault tests share their authors' idea of what can go wrong. So
[tests/promises](../tests/promises/README.md) was written from the documents alone, with its own workloads, by someone
who read none of the Rust. Its README lists each promise with its check, or says that there is none.

Every run has 8 nodes, 28 clients and `--split-kib 512`. The clients are Python threads, and reach only 200 to 400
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
