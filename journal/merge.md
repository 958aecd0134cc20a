# `MERGE`, writes in `WITH`, and materialized views

None of them has an executor of its own. All writes go through [the one driver](one-driver.md), so leases, fences, indexes and foreign keys hold without new code.

## Writes in `WITH`

Each is a stage that runs to its end before the main statement. All parts must read the rows as they were, so the transaction hides the statement's own writes from
its reads until it ends (`txn/src/hidden.rs`). The unsaved writes are a persistent map, so that copies nothing. Of two parts that write one row, the first wins.
PostgreSQL leaves that open. Foreign keys are checked once, at the end.

At first the writes ran before everything that they did not read. So `WITH was AS (SELECT .. FOR UPDATE), up AS (UPDATE ..) TABLE was` gave no rows, and a write
could overtake the lock that was meant to guard it. Now a query that leases or acts runs before any write that is written after it.

A load sends its rows to storage, where they could not be hidden. So such a statement never becomes one, and has a transaction's limit on its size.

## `MERGE`

It is one join of the source and the target at a snapshot, which gives each row the number of its clause. The planner treats it like any join, so a small source
becomes lookups. Only rows that a clause acts on are leased. If one has changed in a column that decided its clause, the statement starts again with the leases that it has.
PostgreSQL tries the clauses again for that one row. Starting again gives an answer that it would give a moment later, and needs no second evaluator.

## Materialized views

Each is a table that keeps its query. `REFRESH` fills new storage, as `CREATE TABLE AS` does, and swaps it in at the end. So it never keeps readers out, and
`CONCURRENTLY` adds nothing. A backup has the rows, where `pg_dump` refreshes: the stale rows may be what somebody wanted to keep.
