# Functions, procedures and DO

**A body is compiled to flat steps, and interpreted in its caller's session. Its statements are ordinary cached programs, each in a [frame](statement-frames.md). A pure body is inlined instead.**

Most of the applications that we surveyed stop at their first `DO` block or function. Nearly all of those are short, and are called a few rows at a time.

## The shape

| Piece | Where | Job |
|---|---|---|
| The language | `crates/routine` | Compiles both languages to steps and jumps, and runs them against a `Machine`. It knows no session, so it builds fast |
| The definition | `catalog/src/routine.rs`, `sql/src/ddl/routine.rs` | An entry with its body as text. Views, defaults and indexes hold its oid |
| A call | `query/src/bind/routine*` | Chooses the overload, and inlines it or leaves a `ROUTINE` call. `place.rs` moves those into computed columns, where the session makes them |
| The machine | `sql/src/routine/machine.rs` | Prepares and drives each inner statement. An expression that reads nothing is computed without a statement |
| The caller | `sql/src/routine/outer.rs` | Runs a statement that has `calls_routines`. That one test is all that other statements pay |

## The rules

- Variables are parameters. Their names and types are part of the `Search`, and so of a plan's key, as is the role.
- The caller is never `alone`, its writes are hidden from its own reads, and it is drained before it returns. So no stream is open while another statement of the client runs.
- A function that is not volatile sees only what was written before its caller began. A write never passes over a row that a function has changed, as it does over one of its own `WITH`.
- A block with handlers is a savepoint. Before a handler runs, and before an error that a body could have worded leaves it, the leases are checked as for an answer.
- Errors that the driver retries, or that tell of a lost lease, pass every handler. Otherwise a body could commit on what it had read under a lease that is gone.
- A statement checks rights each time it runs, as `Session::role`. `SECURITY DEFINER` is `Frame::run_as`.
- What a tablet stores must not depend on a body that can change. So only inlined functions stand in indexes, checks and generated columns, and those are then fixed.

## Choices

| Question | Chosen | Instead of |
|---|---|---|
| Where does a body run? | At the gateway | At a row's owner, which has no session, and whose thread a loop would hold up |
| A tree or steps? | Steps, so that one loop yields and counts, with no recursion of futures | Walking the tree |
| Lease calls in a body? | Refused. The caller would go on reading at a snapshot from before the grant | Starting the caller again |
| A `STABLE` function's snapshot | The caller's: a `SharedSnapshot` of all tables, since a body's reads are not known ahead. The first read takes it, and a statement that only reads [first guesses it](snapshots-by-node.md#a-guess-for-stable-functions) | One for each statement, which asks fewer nodes. Beside transfers, 52 of 1,329 sums over two statements were off |
| A composite type | A name for a record's fields, which no table stores | A type of its own in rows, segments and the protocol |

Nothing was timed.
