# Keeping large statements off the core thread

## The problem

Sessions run on the thread that also renews leases, so that a point statement needs no hand-over. But one `INSERT` of 50,000 rows takes
over a second to parse, plan and encode, and renewals must finish in 200 ms.

## Options

These were argued; only the last was built.

- **All sessions on other threads.** Every statement would pay two wake-ups across threads, for about 4 µs of work of its own
  ([point-statements.md](point-statements.md)).
- **A closure for each large step**, on a pool. Parsing, planning, decoding, checking, encoding and freeing each need one, each must own
  its inputs, and each needs a second, inline form for small inputs.
- **Move the connection.** A connection is one future. It says `venue.heavy().await`, and its driver polls it on a worker thread until the
  request ends. There is one form of each step. Tasks and timers that it starts there still belong to the core runtime.

## Result

CPU time by thread on the node that served the client, from `/proc`, in one run on a busy machine. That node owned none of the table.

| Statement | Core thread | SQL workers |
|---|--:|--:|
| `INSERT` of 50,000 rows, 5 MB of text | 50 ms | 1,250 ms |
| `SELECT *` of 250,000 rows | 250 ms | 530 ms |

What stays on the core thread is the transport's work, a frame at a time. The workers run at normal priority, since they take the
gateway's locks: at idle priority one could be descheduled while the core thread waits for it.

At first size was judged only from text and rows, which misses `SELECT md5(repeat('x', 60000000))`. Now a plan that calls such a function
moves too, and is never sent to a row's owner to run. That costs `repeat(name, 2)` a hand-over that it does not need.

## Depth

We first relied on sqlparser's recursion limit, with our own bound only for chains such as `1 + 1 + ..`, which it builds in a loop but
which are walked and freed by recursion. A test of 450 `NOT`s got a syntax error instead of "too deep": at its limit the parser backtracks,
and can read a keyword as a name. Now the lexer bounds both, and the parser has no limit.

## Descriptors

Opening 20,000 connections under a limit of 20,000 open files left the node unable to accept, and it could not have opened a segment
either. Sessions and logins together now stop 2,048 short of the limit.
