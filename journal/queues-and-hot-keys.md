# Queues and hot keys

Both goals were missed. Figures are from 8 nodes and PostgreSQL on one virtual machine with one disk, in runs of 2 to 3 s.

## A `SKIP LOCKED` queue

Sixteen workers did 0.04 times what one PostgreSQL server does. With the index walked in order, a claim still waited in sequence for:

| Before | Now |
|---|---|
| A page for each 2,048 finished jobs, and a fetch from a store | One page, from a remembered head |
| Other workers' prepared deletions, which a read must wait for | Only a prepared insertion within that page |
| A round trip for each row that another worker holds | One request for all candidates that lie in one tablet |
| One more, and a useless lease, for each that was finished meanwhile | None: the owner compares the values that were read |
| One round of prepares | The same |

These were built together, so we have no figure for each. Only argued:

- **Skipping rows newer than the statement,** in place of comparing values. A clock that is ahead would hide a job that was acknowledged first.
- **Remembering stretches of deleted keys,** in place of the live rows behind them. The jobs themselves would still be fetched for each claim.
- **Compacting sooner.** At 10,000 jobs a second the pile is back in 200 ms.

A head cannot say exactly when its keys were last written, so reads that check for conflicts do not use it.

Counting requests showed 4.5 pages for each job where we expected one. A range's read counted as load at its first key, far behind the commits. So a cut
between the two always seemed to share the load, and each left a drained tablet for every later claim to visit. It now counts at the first row found.
That was half of it. Entries rise in two places, `ready` and `done`, and a split into many pieces cut through both. Each piece must now have had a share in two windows.

| 16 workers, a second; p50 in ms | Leasegrid | One PostgreSQL server |
|---|--:|--:|
| The four changes | 1,860; 7.9 | 13,800; 1.1 |
| And a read counted at its first row | 2,280; 6.6 | 12,600; 1.2 |
| And no pieces for rising keys | 2,460; 4.1 | 9,900; 1.3 |

What is left is two round trips with their confirmations, and prepares at two or three tablets, whose stores share one disk. PostgreSQL alone does one
local fsync, and its whole statement takes 1.1 ms. Candidates that alternate between tablets still cost a request for each run.

### The short path was lost

Timed again, the queue did 1,806 a second with a p99 of 36 ms. A log of its requests had not one `Glance`. No test had counted them, and `tests/cliffs.rs` now does.

| Cause | Change |
|---|---|
| The fix for [half a transaction](bugs/locked_subquery_half_transaction.md) gave the claim and its write one snapshot. That asked every tablet, waited for their prepares, and read the row again | A write of just the claimed keys needs none |
| The fix for a committed sharer had a claim wait for the decision of every worker ahead of it | It passes over a row that a prepare of under 250 ms would spoil. An older one may have been aborted, and its client told, so that is still waited for |
| At a few hundred jobs a second the head moved slowly enough to be split for load. Candidates then alternated between tablets, at nine requests a job, which kept it slow | No cut among one claim's candidates |

Together they gave 3,423 to 3,444 a second in three runs, with a p50 of 4.5 ms and a p99 of 7. They were not timed apart. One PostgreSQL server did 13,800.
A queue whose next jobs lie in many tablets anyway, as under random keys, took a round trip for each run of them, [until later](bugs/claims_ask_for_each_row.md).

## A hot key under `FOR UPDATE`

Under zipf 0.99 the hottest key has about 6.5% of all transactions, so its hand-over sets the rate. That waits in sequence for:

| Step | Could it go? |
|---|---|
| The commit's shards reach six stores, are synced and acknowledged | No: nobody is shown a value before it is saved |
| The grant reaches the next gateway, with the row | No. Its confirmation was asked for while it waited |
| The client reads it, sends `UPDATE`, and sends `COMMIT` | Only if the client sends them together |
| The commit reaches the owner | No |

So the chain is already the shortest. Eight clients on one key handed over every 2.5 ms, and PostgreSQL with two standbys every 3.2 ms. With `ROLLBACK` in place of the
write it was about 1 ms, and 0.4 for PostgreSQL. Under zipf, in four alternating pairs of runs with 16 and 64 clients, we did 3,100 to 4,200 a second, and
PostgreSQL 2,400 to 4,400: ratios of 1.0, 1.5, 1.3 and 1.0, on a disk that builds were using too.

Sending the row ahead to the next gateway saves nothing, since word that it is saved must make the same trip. Stores could send that word
themselves and save one hop of eight, but gateways would then have to know the log's rules. Neither was built.

### The waits inside that commit

With 40 ms between machines, a hand-over took 88 ms and a `COMMIT` 86. So no round is hidden, and the commit's own time is all that there is to cut. Two waits in it only save CPU:
the owner spaces its appends by up to 0.7 ms, and a store pauses to let writes gather. We switched each off for all commits, alternating every 0.3 s inside one run of 9 s, on 32 idle cores.

| Zipf, a second | 16 clients | 64 | 256 |
|---|--:|--:|--:|
| With both waits | 5,510 | 6,810 | 7,050 |
| No spacing | 5,710 | 6,990 | 7,560 |
| No gathering | 5,510 | 7,030 | 7,620 |
| Neither | 5,700 | 7,630 | 8,020 |
| PostgreSQL with two standbys, one run of 3 s | 6,530 | 6,130 | |

That is from 1.08 times PostgreSQL to 1.23, and the goal is 1.5. The main job needs both waits, so now only a commit with three or more in line for one of its rows skips them.
**That rule itself is not timed,** and the last of our rows is about the most that it can gain. These runs came before a second append was let past the spacing. The rest is a round of syncs, for PostgreSQL too: one key alone changed hands 800 times a second, against its 900.
Granting the row before it is saved would remove that, and would show a value that may yet be lost.
