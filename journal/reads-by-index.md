# Reads by index, and writes by a unique value

**A node remembers which rows an index pointed to, and asks for them at once. Nothing that it remembers is trusted.**

## The problem

By pgbench, a read by a unique index ran at 0.6 to 0.7 of PostgreSQL's rate, a customer's last 20 orders at 0.2, and an order with its shipments at 0.5. An upsert of one hot row by a unique column
ran 168 to 377 times a second, where an update by its key ran 18,473 times.

These are shares of all nodes' CPU under `bench orders`, in percent, with 256 clients. They are `perf`'s samples of an optimized `a3a542b4` on a busy machine, grouped by the names of functions.

| | Unique | Last 20 | Join |
|---|--:|--:|--:|
| Core threads | 53 | 58 | 57 |
| of which the kernel, TLS, tokio and the transport | 36 | 29 | 35 |
| of which rows and tablets | 6 | 11 | 8 |
| Sessions | 42 | 39 | 40 |
| of which the kernel | 13 | 7 | 10 |
| of which the plan's steps and `txn` | 9 | 11 | 10 |

No function of ours had 2.5%. So messages and rounds cost far more than finding rows or running plans, and we went for those.

## What was built

R is a round trip to an owner, C its confirmation, and F a write's round with its fsync.

| Change | Before | After |
|---|---|---|
| The rows that some entries listed last time are read beside those entries, at the same snapshot | 2R + 2C | R + C, if no row is new |
| A table's scans share one message for each owner | A request for each tablet | One for each owner |
| A unique entry that exists is not confirmed (`Peek`), since its row proves it | 2R + 2C | 2R + C |
| An update by a unique value goes whole to its row's owner (`Action::Guess`) | 3R + 2C + F, with a hint | R + F. Without a hint, 2R + F |
| So does an upsert | 4R + 3C + F, and the decisions | The same as the update |
| An upsert whose value is absent leaves its leases to its commit, as a lone insert does | 4R + 3C + F | 2R + C + F |
| The express lane takes a query that is only a shortcut, and one key is read with no scan around it | | Fewer futures and lists |

A serial key adds R + C to each upsert, as before.

These are the gateway's requests for each statement, by pgbench with 32 clients on 8 nodes, in one run of 3 s after another to warm up. The schema was new to the code:
accounts with uuid keys and a unique address, and messages by organisation and time. The changes were not counted apart.

| Requests | Before | After |
|---|--:|--:|
| A read by one of 2,000 addresses; of 100,000 | 1.0; 1.8 | 1.0; 1.9 |
| An organisation's last 20 messages, in a table of few tablets | 5.8 | 3.9 |
| An account by its address, joined to its last 5 messages | 7.0 | 6.0 |
| An update by address | 3.0 | 1.0 |
| An upsert with a serial key that updates; that inserts | 8.1; 8.0 | 2.1; 6.1 |

Upserts of one hot row now share an fsync. The machine was far too busy to time anything, but there 32 clients made 334 of them in 3 s before, and 5,400 in an unoptimized build after.

## Why the answers hold

- **Foreseen rows** are a cache of reads at the statement's own snapshot. The entries alone say which count, so a row that has moved to another key is fetched in the second round.
  A list that was mostly wrong is not used until it has held once. That keeps the head of a queue from paying for it.
- **A peek** from a deposed owner is only a hint. It does not end the statement's warrant either, since that owner may have missed a change of rights. An absent entry is confirmed.
- **A guessed update** has the unique value in its filter, and the owner tests that under the row's lease. If it writes nothing, the general path runs, and follows a row that has moved.
  The owner also tests the saved row before it queues, so a wrong guess waits for nobody. That refusal is logged, or a late copy of the request could write beside the general path.

Against 24 clients that counted by unique values for 45 s, while rows changed keys or were deleted and five nodes were paused in turn, the sum was exact and no read missed a row or went back.
One delete failed with `40P01`. With only upserts and deletes for 20 s, `a3a542b4` had 64 such errors in 1,200 statements, and this build none in 2,900.

## What it costs

- A guessed write whose row fails the statement's own condition, as in `AND version = $2`, takes one logged round more than before.
- A stale hint can make a read wait for an owner whose rows it does not need. Hints for unique values always could.
- An upsert whose row is deleted while it waits goes to the end of that key's line. The generated stories found this, and PostgreSQL's starts again too.

## Only argued

| Idea | Why not |
|---|---|
| Keep rows at the gateway, and ask owners only whether they have changed | It saves bytes and no message. Asking once for a whole tablet pays only where nothing is written |
| Let a second round use any confirmation that was asked for after its statement began | By the clock, it would make fresh reads depend on clocks. By each gateway's latest message it is safe, but helps only a small, busy cluster, and foresight has removed that round |
| Verify a hint with a read before the update | One round more for every write, to spare the owner ten lines |
| Try the update without waiting, and verify only if the row is taken | A hot row would fail, and log that, nearly every time |
| A state machine of its own for these three shapes | It could save at most the tenth in the table's last line, and would be a second implementation |
