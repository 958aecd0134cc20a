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
are kept between rounds, so it ends.

## Calls that act

`lease_acquire` in a query's `WHERE` had been seen to run 300 times for one row on PostgreSQL, and an optimiser may move a projection
below a `LIMIT`. So the engine never runs such calls: it computes their arguments, and the session makes them once for each row of the
result. Expressions are evaluated without waiting, and these calls must wait, so evaluation stops at an unanswered call and is repeated
with its answer. Hoisting the calls out ahead of the row would have been simpler, but runs those in a `CASE` branch that is not taken.
