# Small queries as lookups, chosen by trial

## The problem

An order service's own statements, on a million orders, ran at these fractions of PostgreSQL's rate: 0.42 for a read by a unique index,
0.07 for a customer's last 20 orders, and 0.01 for an order joined to its shipments. There were three causes.

- A lookup's index was chosen by the form of its conditions. `status = 'delivered' AND id BETWEEN 1000 AND 1100` walked the status, for 1.8 s.
- Anything above one table went to the engine, which knew no index. Even over no data, starting it costs about a millisecond.
- A lookup of over 16 entries read them twice, with a snapshot of every tablet between, and then asked the rows' tablets one after another.

## Who runs a small join

These were argued, and only the last was built.

| Way | Why not |
|---|---|
| An index join in the engine | It ends the growth with the table. But a millisecond of planning and hand-offs is many times what PostgreSQL takes in all |
| The session fetches each scan's rows, and the engine computes over them | One definition of each operator, and the same millisecond. It is kept for windows and the like |
| The session runs the whole plan, on rows | See below |

[one-front-end.md](one-front-end.md) had rejected the last as "a second join, sort and aggregate, and so two answers again". It turned out small, because it
need not scale. All rows are in memory, so there is no spill and no hash join, and anything large is simply given up. Aggregates and sets call the
engine's own code, and so does the comparison in a sort. On an error about a value, such as a division by zero, it also gives up. So
the engine decides whether a row that only one order would meet fails the statement.

Two choices kept it short. A row has a slot for every column of the query, so no step needs to know the layout, and an outer join's padding
is there already. And every step maps each row to some rows, so a join, a subquery and `LATERAL` are one thing, made for all rows at once.

## Choosing

| Way | Why not |
|---|---|
| Histograms | They need gathering, storing and spreading, are stale on exactly the rising keys and the queues that matter, and must be consulted for each execution to follow a parameter |
| Ask the owners to estimate each range | A round trip in every statement that has a choice, and it says nothing of how soon a filter will satisfy a limit |
| Run all ways at once, and take the first | One round trip, but always the work of all |
| Run them in turn with a growing allowance, the last winner first | Built. A statement that has one good way pays nothing. Otherwise it wastes at most a constant factor |

The scan is just the last competitor. A row by lookup costs a few hundred times a row of a scan, so the allowance ends at some thousands. An entry
is charged for its row when it is read, and so a range that is too long is found out before any row is fetched.

We first meant to start each execution at the allowance that the last had needed. That would keep a bad way for good once it had won with 3,000 rows,
although the other now needs ten. So the first round is always small.

A whole table is read only if it has 256 rows or fewer. The plan remembers a failure there, since it does not depend on parameters, and so a large join pays for the
try once.

## One snapshot without asking for it

The gateway guesses: it reads at its own clock. Each owner fixes that time as for any snapshot, and its page tells the latest write among the keys covered. If none is
later, no acknowledged write was missed. One hole needed a new request. A prepared write may be acknowledged, later than the guess, and not yet visible, so
such a read waits for it. Reading the latest rows and checking their times, as before, is not enough for two reads of one tablet: an unsaved write below the guess could land between them.

## A unique index in one round trip

Two requests can hardly match a server that needs none. Storing rows in the index would double each write. Instead a node remembers which row had the
value. The row is its own proof, so nothing needs invalidating, and a wrong hint costs one more request.

## Locks under a limit

A limit above a lock does not say how many candidates are needed. Where one index gives the order, it is read a page at a time, and from its entries alone, since
the grant brings the row. Otherwise, as over a join, the shortcut runs for the first 16 rows, then for six times as many, at one snapshot.

## What it came to

On 22 cores and a million orders, in one run of two seconds each, the three statements reached 1.03, 0.52 and 0.66 of PostgreSQL's rate (the manual has the table). The first is
uncertain: half a minute later the same build read 123,000 a second, not 57,000, and PostgreSQL's 55,000 was below its own rate for the join. The changes were not timed one by one. In a profile of the last 20 orders,
core threads have 52% and sessions 44%, and no function has over 3.2%: the cost is a request to each of the rows' tablets.

The join could take two round trips, by asking for the order and the index together. That saves no request, and was not built.

Random queries found no wrong answer of ours in about 70 seeds of 150 statements. They found one of PostgreSQL's. A `timestamp` in the hour that the clocks skip is cast to a later instant than the times just after it, so its index misses rows
that its scan returns. Our range takes in every offset that the zone has around then, and the filter decides. The test now gives PostgreSQL no such index.

## What the hunt found

Eighty-five statements in the manner of ORMs were timed at 40,000 and 600,000 rows. After the first version these still grew with the table, and no longer do:
a `timestamp` against a `timestamptz`, `varchar` cast to `text`, `IS TRUE`, `$1 IS NULL OR ..`, `WHERE 1 = 0`, `current_setting` as a key, `DISTINCT` or `GROUP BY` under
`ORDER BY .. LIMIT`, the same over `UNION ALL`, and four forms of a queue's claim. The manual lists those that remain.

Answering from an index alone was not built for plain reads. After a loss is accepted, the table's tablets refuse statements until the indexes are rebuilt, but the
indexes still list the lost rows. A read that never asked the table would show them.
