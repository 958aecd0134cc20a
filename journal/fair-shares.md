# Fair shares for queries

**Problem.** One first-come line admitted all queries to a node's memory, and Tokio ran their tasks in the order of waking. Behind 32 large joins,
joins of 0.04 and 0.11 s took 79 s. Twelve unread cursors of one role stopped another role's join for over 100 s. No limit could be set for a role.

## What is short

Expected memory does not tell. It counts only a join's built side, so a join of 15 core-seconds reserved about twice what one of 0.3 did.
The bytes that all operators are expected to give do tell them apart. The threshold, 128 MB a node, is not tuned. A wrong guess holds
short queries' memory until it ends, and their cores for a second.

## Memory

| Option | Outcome |
|---|---|
| Keep a quarter of the pool for short queries | Built first, and it failed `cancelling_or_losing_the_gateway_frees_every_worker`. Two joins that cannot spill, each needing half the pool, used to run together. One now got less, and failed with `53200` |
| **A quarter on top of the pool** | Nothing that fitted stops fitting. The node's own budget still guards the sum |
| A fixed part for each role | Not built: a lone role would spill while the pool stood empty |
| Restart a query that outgrows its guess | Not built: it wastes most when the node is busiest |

No running query is made to give memory back, so a role may find the pool taken by another's. It then starts after 5 s with what is free, spills, and grows ahead of the line.
The gateway sends the time already waited, or a query that queues at 200 nodes in turn would wait 5 s at each.

## Cores

A gate with as many permits as threads never has a waiter, since no more tasks than threads are ever polled. So the line must be joined by the *waker*
(`schedule/turns.rs`). A thread that always has a next task never runs Tokio's deferred wakes or timers, so a task yields once before it passes its turn on.
Short queries weigh eight times their share, and have no strict priority, so a flood of them starves nobody. The `prompt` threads have no line.

## Unread results

| Option | Outcome |
|---|---|
| Stop counting an idle query's memory | Its tables stay allocated, so others would meet the node's budget instead |
| Cancel it | Breaks a slow export |
| Always run it into a file | A result grid would compute millions of rows that nobody wants |
| **Run it into a file once another query waits** | Workers say so with one message. The file has a limit, since a result may be endless |

## Counts across the cluster

Asking every node at each login would cost more as the cluster grows, and wait for a paused node. So one node, chosen by the role's number, counts the streams that holders keep open to it.
Nothing is stored, and nothing expires. The price is a moment of overshoot when the keeper changes.

A role's limits are settings in its `ALTER ROLE .. SET` list, so backups carry them unchanged. `statement_timeout` itself stays liftable, as in PostgreSQL: `pg_dump` sets it to 0.

## Figures

Eight nodes on six cores, with `--query-memory-mib 1024`, 2 million shipments and 10 million scans. The short queries are sent together, 2 s after 32 large joins, which all ended with the same answer.
A figure alone is the best of three for a short query. **On an idle machine each took under 1 s, which is the goal.** These are three runs of a release build of `53bbf7d1` on an EPYC:

| Seconds | Alone | Behind 32 large joins |
|---|--:|--:|
| A large join | 1.8; 1.5; 1.7 | 11 to 51 |
| One day's scans | 0.01; 0.01; 0.01 | 0.01; 0.01; 0.01 |
| Last week's shipments with their scans | 0.03; 0.03; 0.03 | 0.36; 0.26; 0.30 |
| Revenue by segment | 0.06; 0.06; 0.06 | 0.35; 0.31; 0.43 |
| Shipments never invoiced | 0.06; 0.07; 0.08 | 0.42; 0.58; 0.77 |

A starved machine missed it. At a load of 90 to 130 the nodes got 2 or 3 of their cores, and in two runs of the `quick` profile the three short joins took 0.79 to 3.0 s, against 0.07 to 0.29 alone.
To do better, try the `reserve` threads for short queries: a turn cannot interrupt a long step, such as building a table.

On three cores, one role ran four endless queries and another one. In 12 s they got 34,797 and 35,018 rows with equal shares, and 20,285 and 63,688 with shares of 100 and 300.
