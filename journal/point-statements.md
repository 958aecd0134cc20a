# How point statements are planned and run

## The problem

A leased update is four statements, and the target is 50,000 updates a second on one machine. Before any code was written we had
measured DataFusion at 53 µs for a prepared point query and 150 µs from text: 10 to 30 cores for planning alone. So statements that
find their rows by key needed their own path, and the questions were how wide to make it and what to cache.

## What is cached

Drivers such as psycopg 2, and pgbench by default, put values into the text. A cache keyed by text never hits for them. The lexer that
already splits scripts can also lift literals out, so that `WHERE id = 7` and `WHERE id = 8` share the plan of `WHERE id = $1`.

Measured as the core thread's user time for 100,000 pipelined `UPDATE`s of a row that the transaction already holds, so no owner is
asked. Two runs each, on a 32-core machine with a load average near 80, so trust the ratios. A numbered comment in each statement
defeated the cache.

| Statement | µs each |
|---|--:|
| Prepared | 3.5, 4.1 |
| Simple protocol, literals lifted | 4.6, 4.5 |
| Simple protocol, parsed and planned each time | 33, 29 |

We had guessed that planning from text would add 5 to 10 µs, and doubted that the lifting was worth its code. It adds about 26, some of it for filling a
cache that never hits. The system calls to answer the client cost 5 to 11 µs more in the first two rows, so they are now the larger part.

A literal is not always a value: `ORDER BY 1`, `varchar(3)`, `DATE '..'`. We keep no list of such places. The shape is used only if it
parses and plans without the query engine; otherwise that failure is cached, and the statement is planned from its own text.

## Writes that are not by key

Two ways were argued, and neither was measured, since the difference is in the answers:

- Let the engine compute everything at a snapshot, lease the rows, and start again if any has changed. This is simple, but a waiter then
  picks up rows that match only after the other transaction's commit. PostgreSQL does not, and isolation tests notice.
- Lease the rows and evaluate `WHERE` and `SET` again on their latest versions. This is PostgreSQL's behaviour, but joins and subqueries
  cannot be evaluated one row at a time.

We do the second for whatever needs only the written row, and the first when a column that a join or subquery used has changed. Leases
are kept between rounds, so it ends. [one-front-end.md](one-front-end.md) tells what later replaced this, and the planner around it.

## Calls that act

`lease_acquire` in a query's `WHERE` had been seen to run 300 times for one row on PostgreSQL, and an optimiser may move a projection
below a `LIMIT`. So the engine never runs such calls: it computes their arguments, and the session makes them once for each row of the
result. Expressions are evaluated without waiting, and these calls must wait, so evaluation stops at an unanswered call and is repeated
with its answer. Hoisting the calls out ahead of the row would have been simpler, but runs those in a `CASE` branch that is not taken.

## With cold caches

The figures above are for one connection in a loop. With 1,024 connections, the main job's profile put about 13 µs a statement in the
SQL crates, on a machine whose last-level cache was shared with builds. No function stood out: the samples sat on the first load from each
of a session's structures. The system calls were already one read and one write a round trip. Each Execute also built a future of
3,680 bytes and copied it to the heap.

We kept one path for a statement's meaning (retries, isolation, commit) and shortened what lies around it:

- Bind, Execute and Sync that arrive together are read in place, and need no portal and no boxed future.
- A statement on one row evaluates over the stored row, and decodes only the columns that it names.
- A socket keeps no buffer. A fresh one from the allocator is warmer than its own.
- A session that wakes prefetches its state, so that the misses overlap.

Four builds ran at once on 20 cores at a load average near 85, each with 200 pgbench clients that repeated `SELECT .. FOR UPDATE` and
`UPDATE` on a held row of 12 columns. These are µs a statement on the serving thread, from `perf`, in two rounds:

| Without TLS | SQL crates | All user time outside the gateway and below | Kernel |
|---|--:|--:|--:|
| Before | 4.2, 4.2 | 9.4, 9.6 | 10.5, 10.5 |
| After, without the prefetch | 3.5, 4.1 | 6.4, 8.3 | 9.0, 10.0 |
| Prefetching 1 KiB of the future | 3.0, 3.5 | 6.3, 7.4 | 9.4, 10.5 |
| Prefetching 4 KiB, which we kept | 2.9, 3.0 | 6.3, 6.4 | 9.3, 9.4 |

The aim was 2 µs of user time, and we missed it. What remains is flat. The largest entry, 0.5 µs, is the function that looks a
statement up by name. TLS adds 1.6 to 2 µs. A record layer of our own might save half of that, but it was only argued: we chose not to own
that code. The kernel now takes more than all the rest.

Once sessions had several threads, each got its own copy of a plan, so that reference counts stay on one core. The SQL crates went from
4.2–4.9 to 3.4–3.8 µs in three pairs of runs. The kernel's share fell by as much, which the change cannot explain, so it may be noise.

## Under the main job

At 22,000 updates a second through four gateways, on an idle 32-core machine, their session threads took 217 µs an update, or 41 µs a
round trip. The kernel has about 45% of that, and no function of ours has more than 1.6%. Each setting below was switched on for half a
second in turn, six times in one run. Cells are the median ratio to the unchanged code, and the noise is about 4%.

| Change | Sessions | Generator | Kept |
|---|--:|--:|---|
| No prefetch | 1.05 | 0.97 | No |
| Prefetch only 1 KiB of each structure | 1.03 | 0.96 | No |
| No watch on the map while a request waits, as a bound on what a cheaper one could save | 1.00 | 0.99 | No |
| No turns | 1.00 | 0.97 | No |
| No admission | 1.02 | 0.96 | No |
| `send` in place of `writev` under TLS, at both ends | 1.02 | 0.95 | No |
| Sessions hardly nap | 1.05 | 1.01 | No |
| Sessions nap for 0.4 ms, not at most 0.2 | 0.96 | 0.98 | No; it lengthens every hold of a lease |
| The generator naps for 0.3 ms | 0.99 | **0.86** | Yes, for 0.2 ms and only after some work |

Three more were measured in other ways. Running all of a pass's reads, then its statements and then its writes, to keep code warm, left
the saturated cost at 179 and 185 µs against 180 to 191. Half of the nodes with their code on huge pages took 242 and 227 µs against the
others' 247 and 223. A gateway without TLS took 13% less than one with it.

We had guessed that each connection's state was the cost. But a gateway with 96 connections took 45 µs a round trip, beside one with 512
that took 42. What is left is probably code and shared state that go cold between turns, which only a shorter path would help. Nothing here
made sessions cheaper.

## Reading a whole table

`COPY table TO` and `SELECT * FROM table` were lookups, which page through each owner in turn: 110,000 to 150,000 rows a second for
a million rows of 295 bytes, half of the CPU time on core threads. The query engine gave 310,000 to 420,000 on the same busy machine. We
first sent only `COPY` there. Then a 100 MB export over 100 Mbit/s links took 47 s as a lookup, with 600 MB on the commit lane, and 9 s
through the engine. So every unordered read of a whole table goes to the engine. The price is that a large result has no order, and
fails with `58000` if a worker is lost after its first row.
