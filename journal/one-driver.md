# One driver for a statement

## The problem

About half of the late bugs came from the fixes just before them, and many had one shape: something ran again, and one path forgot part
of the undo. Six places restarted a statement: the session's loop, the general path, the one-request write, pipelined batches, scripts and
`COPY`. Each had its own undo, and four told causes apart by comparing whole errors. One partial restart
[lost a saved row](bugs/batch_behind_table_lock_overwrites_row.md).

The running statement's state lay in `Session`, which 41 files extended. So a `FETCH` ran with whatever the statement before it had left there. A
connection's leases were 13 fields in four structures, and a failed statement put each back by hand.

## What it is now

- **One loop**, `Connection::drive`, runs a statement, a script, a batch or the rows of a `COPY`. **One table**, `Retries::undo_for`, says for each
  unit and cause whether the attempt or its transaction starts again. **One mark** holds all that is put back.
- A cause is a code of its own, read once into a `Restart`. Owners send codes, so a path's error type stayed as it was.
- An `Attempt` is made anew for each try. The paths are methods of an `Executor`, which borrows it and the session. Six files extend `Session`.
- `Leases` is one structure that neither waits nor sends. Each change logs its own undo. Lost, missed and declined keys are one list with a cause.
- A one-row plan names every field of a write, so a new duty, such as a foreign key, does not compile until it says which path keeps it.
  Checks at a statement's end go in `check_outcome`, which the one-request write must not need.

## Choices

| Question | Chosen | Instead of |
|---|---|---|
| An owner declines a write | A restart. The mark gives the same sequence values out again | A second copy of the write inside that path, 35 lines |
| `LOCK TABLE` overtakes one statement of a batch | The whole batch is undone, and runs one by one | Restarting that statement among the others' owed leases |
| `CREATE TABLE AS` meets a moved row | The whole command runs again, with new storage | A loop of its own around its query |
| A row reaches a stage that was left out | The next attempt knows the stages that were needed, and makes a new dry run | Keeping the dry run's result, which is only good for one plan |
| A statement has written | It starts again only with its transaction | An undo mark for every statement, which keeps a copy of each key |
| A failed acquire had displaced a lost lease | That lease's keys are refused again, under its own token | Refusing the new keys under a token that the client never saw |
| Cursors under a younger lease | [Comparing as before](bugs/cursor_hides_write_between_two_uses.md) | Refusing the `FETCH`, which stops loops that lease while they fetch |

What failed: `drive` first took an async closure, and the compiler could not prove the connection's future `Send`. Hence the trait `Work`.
And a plain undo log for leases is wrong. A takeover from the connection itself is a fact at the owner, and undoing it locks the only holder out.
So only a takeover from another user is logged.

What is left: the mark is the driver's and not the attempt's, as a script's must outlast its statements' attempts. Sequence values outlast an attempt too, and a
cursor keeps its snapshot. Two errors are still known by their text: a stage that was left out, which travels through the engine as a value, and a wait that no owner answered.

The code did not shrink. These changes added about 540 lines to `sql` and `txn`, of which 220 are for speed and 75 are tests. The two crates are
smaller than in 0.3.0 only because the catalog's storage has left them.

## The hot path

A gateway that owned no tablet ran under callgrind, serving `bench main-job` at 100 updates a second. An update, with its share of the other traffic, is
5.25 statements. The counts are for its sessions' thread, in release builds.

| Build | Allocations | Instructions in connections' futures |
|---|--:|--:|
| 0.3.0 | 79.4 | 146,000 |
| With the one loop | 79.4 | 148,200 |
| And all else in this entry | 57.8 | 130,000 |

Each change's gain is read from the functions that it touched, in that one pair of profiles.

| Change | Allocations | Instructions |
|---|--:|--:|
| A row of plain columns is sent from its stored form; an update checks `NOT NULL` in one pass | −11 | −6,000 |
| A statement that is one lease call skips the evaluator and its box | −5 | −4,500 |
| Reading a Bind's parameters no longer ends by formatting an error | −5.2 | −2,800 |
| A request sets no timer. One task wakes the few that wait over 4 to 8 s | 0 | −2,500 |
| A commit works in place, and does not move its transaction into its future | 0 | −2,600 |

Then both builds ran alternately, three times each, as 8 nodes on 32 idle cores, with a million shipments and no joins. The figure is the CPU of the sessions'
threads for an update, in µs. Cores were read to a tenth, so each is good to about 1.5%.

| Load | Before | After |
|---|---|---|
| 30,000 a second | 206, 201, 215 | 196, 192, 206 |
| Saturated | 194, 191, 198 | 184, 189, 195 |
| The peak, a second | 40,200, 39,200, 39,300 | 40,300, 38,600, 38,900 |

So the gain is 2 to 5%, and the saturated ranges overlap. The aim was half. The peak did not move, since the core threads set it.

**The wrong guess** was that allocations and boxed futures are the cost. The allocator had 6% of the instructions. And 150,000 instructions in about 140 µs
outside the kernel is well under one a cycle, so the thread mostly waits for memory, as [one-key-path.md](one-key-path.md) found. That is inferred: the machines have no counters.

Of the 58 allocations that are left, about 26 are in TLS and the client's buffers, 5 in the transport, 15 in the lists and rows of requests and
answers, and 4 for parameters. We left the last alone: a block that was just freed is in the cache, and a buffer kept for each connection would not be.
A connection is still polled 20 times an update, of which 10.5 are the turns that [batches of sessions](sessions-in-batches.md) take on purpose.
Its future is 3.5 kB, beside 2.6 kB of state.
