# One scope for a statement that runs users' code

**A statement that may call a function or fire a trigger has one `Scope`, from before the first call to after the last `AFTER` trigger. A shortcut needs proof that it has none.**

The rules for leases, snapshots and table locks were written when a statement did only what it names. Functions and triggers came later, and each rule had to remember them.
Models that tested 0.6.0 found 24 places that did not, and ten of those lost an update or a row. Most were on a route other than a plain `SELECT` or write: `COPY`, `TRUNCATE`, a cascade, `EXECUTE`.

## Shortcuts need a `Closed`

Planning works out a program's `Code` (`sql/src/program/code.rs`): whether it may run volatile or stable code, by a call, a trigger, a trigger's condition or a cascade. Inlined functions and folded triggers are none.
`Program::closed()` gives a `Closed` only if there is none. These are its methods, or take it as an argument: owing leases to the commit, running in a batch, giving up skipped rows' leases, and taking a new snapshot after a wait.

A statement with volatile code counts as a write, so its releases wait for its commit. So do all releases while deferred triggers wait.

## The scope

| It keeps (`sql/src/routine/scope.rs`) | So that |
|---|---|
| The earlier writes, and one snapshot | Stable code reads as of the statement's start, wherever it is called |
| The tables in use, as they were planned | After each call, a change by the code itself gives `55006`, and one by another transaction starts the statement again |
| When it began to rely on its reads | A table lock that its code has waited behind starts the whole statement again |
| A savepoint, if volatile code may run before it has written | It can start again inside a block |
| The tables that its code has read, each with its earliest time (`reads.rs`) | Grants and cursors are compared with those, and a write's code waits for their locks |

`run` and `COPY` open it. Any other route opens it at its first call, since no call can be made without one. A cascade has its own while it writes, as in PostgreSQL it is a statement of its own.
If code may run before a body reads, the snapshot is taken first. An inner statement does not start again if only its caller can help it, and its sequence values are its own.

## Choices

| Question | Chosen | Instead of |
|---|---|---|
| How does a write with a `BEFORE` trigger meet a table lock? | Where it always did, and it goes back to its savepoint | Leasing the empty key first. That costs each such insert a round, and waits behind range leases that have none of its keys |
| Which keys has code read? | All of each table | Noting ranges. A function that reads one row before a contended acquire of another now gets `40001` |
| When are grants compared? | Once, before the cascades | At each grant. A read after the grant is later than the last holder's write, and so passes anyway |
| When does code's change to a table in use fail? | As the call returns | In the change itself, which would also refuse what PostgreSQL allows, such as a new foreign key to that table |
| May an `AFTER` trigger change its table? | Yes, as before. The statement's rows are all buffered | `55006`, as in PostgreSQL |

## What it costs

Nothing was timed. These are requests to owners for one lone statement, from `leasegrid_owner_requests_total` over 100 runs on six nodes.

| Statement | 0.6.0 | With the scope |
|---|--:|--:|
| An update by key, with no trigger or a folded one | 1 | 1 |
| With a `BEFORE` or `AFTER` trigger that inserts an audit row | 6 | 6 |
| With a `BEFORE` trigger or a function that reads a row of another table | 3 | 4 |
| With a `BEFORE STATEMENT` trigger that does nothing | 2 | 4 |
| A `SELECT` of a function that reads one row, stable or not | 1 | 1 |

These were worked out from the code.

| Case | More |
|---|---|
| A write's code reads a table in which the transaction has no lease | One request for each such table and statement, as the write's own reads take |
| A `BEFORE STATEMENT` trigger, or a function that runs before a write by key | One snapshot, and a read before the lease |
| A lone call that reads under an explicit lease | One request at its commit |
| An acquire in a table that a function of the statement has read | One read of the leased keys |
| `nextval` beside a volatile call or a row's `BEFORE` trigger | One request a row, as inserts took already |
| `RAISE NOTICE` after a read that is newer than the transaction's leases | One request to their owners |
| Deletes whose cascades reach a trigger | They are not batched with the rest of their pipeline |
