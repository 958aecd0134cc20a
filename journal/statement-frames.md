# Statement frames

**Every statement opens with `Executor::begin` and closes with `Executor::end`. A statement inside another runs in a `Frame`. The rules never wait, so that a caller without futures can share them.**

## The problem

Functions, triggers and a lane for point statements are to come, and a reading of `sql` at 0.5.0 showed what each would have had to join:

- Planned statements, commands, `COPY` and pipelines each began and ended in their own way, and three of them had their own commit.
- What to undo was listed three times: for an attempt, for a savepoint, and for a transaction that starts again. Only the savepoint put the deferred checks back.
- The loop of attempts was a method of `Connection`.
- The running statement's role, level and hidden writes existed once. The queries of foreign keys and of `REFRESH` each had a guard for one of them, and
  the refresh's role was honoured in 2 places of about 50.
- Statements, changes of whole ranges and index builds each worked out a row's entries.

## The shape

| Piece | Where | Job |
|---|---|---|
| `Host` | `driver/mod.rs` | Lends the session, the attempt and the `Watch`. It is a `Connection`, or a frame's `Inner` |
| `drive`, `Work` | `driver/mod.rs` | The loop of attempts, for a statement, a batch, the rows of a `COPY` or a script. Each level holds its own `Mark` |
| `begin`, `end` | `driver/statement.rs` | `end` runs the duties and deferred checks, checks the answer, and commits a lone statement. A pipeline that is a whole transaction ends as one |
| `Session::undo` | `session/transaction/mark.rs` | The one list. It names every field of `Transaction`, so a new one does not compile until it has a place |
| `Frame` | `driver/frame.rs` | `Executor::nest` suspends the outer attempt, role, level and `lg_txn::Frame`, which has the visible writes. Dropping it puts them back, and passes on `wrote` and `acted` |
| `entry_change` | `run/index.rs` | The entries that one row's change frees and fills |

`Session::role` is now whom the running statement acts as, so every check of rights follows a frame. What belongs to the connection asks `Activity::role`:
that the role still exists, that it may restore or choose a database, and whether its transactions can write at all.

A refresh's frame does all its statement's reading, so it is `alone` if that is. Without that, a lone refresh started again after any `LOCK TABLE` of its sources
(`tests/faults/fixed/lone_refresh_runs_again_after_table_lock.py`).

A frame has no snapshot of its own to keep. Its level says which it reads by: the transaction's, or one that each run takes and holds in its `Execution`.
In a function that is not volatile, each run takes its caller's, from `Nesting`.

## The shape for a lane without futures

[The lane that was built](express-lane.md) has these steps and hand-overs, but leaves its requests to the same futures as the driver.

A lane keeps the connection's own `Session` and `Attempt`, and no copy of their state. Then a hand-over moves nothing: leases, buffered writes and the rows that
came with grants are in the session already. Each step below is a function that does not wait, and the driver runs the same ones.

| Step | Rule | The lane hands over if |
|---|---|---|
| 1. Open | `begin`, `pins_catalog`, `begin_work`, `follow_rights` | `needs_newer_catalog`, or not `may_run` |
| 2. Prepare | `check_may_start`, `adopt` | `has_chores` or `is_heavy`; the plan has views, or no `Point` |
| 3. Ask | `Access::key`; `read_request`, or `Holder::lock` | Not `is_plain`, or admission has no place |
| 4. Hear | `news::note_answer`; `note_read` or `accept_key` | The answer is a refusal, or is late, or its page was cut short |
| 5. Compute | `use_row` | The row is heavy |
| 6. Close | `note_outcome` | `has_checks` |

The driver calls a slow part only if the same test has asked for it. So a chore whose test is missing fails the driver's own tests, and the two cannot drift apart.

| Handed over | The driver goes on with |
|---|---|
| Before step 3 | The statement from `begin`. Steps 1 and 2 can be repeated |
| With a read or a lock unanswered or refused | The same. A read has no effect, and asking again for a lease under the same holder is what a retry does anyway |
| After step 4 | The same. `lock_key` finds the row in the footprint, and sends nothing |
| After step 5 | `end`, with the output. The statement must not run again, since it may have buffered its write |
| With an error | `Retries::restart`, so the lane must take a `Mark` before step 1 |
| With a commit or a one-request write unanswered | That request, under its identity. Only this hand-over needs new code |

Still inside futures, and to be split when the lane is built: the reading of a reply in `Gateway::answer`, the commit of one tablet, `Session::apply`, and acquire and release.
The warrant and the date of `txn/src/news.rs` go with the connection's task, so a lane must keep both for each connection and enter their scopes for each step. Outside a scope every answer counts as new, but no warrant is held.

## What is still to come

[Functions](routines.md) and [triggers](triggers.md) are built on this. GIN gives a row many entries, so `EntryChange` will hold lists.

## Choices

| Question | Chosen | Instead of |
|---|---|---|
| Where is the stack? | In guards on Rust's own stack. The outermost statement pays nothing, and a cancel unwinds it | A list in the session, which every error and cancel would have to pop |
| Where is the attempt? | With the host or the frame | In the session. An `Executor` borrows the two apart in many places |
| One mark for attempts and savepoints? | A savepoint is a mark with more. Every statement takes a mark, so that has nothing which allocates | One struct with the draft and the names that a transaction relies on, copied for each statement |
| How does a lane learn that it must hand over? | From tests that the driver uses too | Polling the driver's futures once, which keeps the cost that a lane is meant to save |
| The dry run of a statement with stages | Stays in its statement's attempt, at another level | A frame. It shares which stages were reached, and its snapshot |

One thing changed for clients: a refresh now runs wholly as the view's owner, where its caller's rights were checked too. Nothing was timed.
