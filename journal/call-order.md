# When a volatile function is called

**A volatile call is made when its row's turn comes. Where the engine makes that impossible, what the function does is refused if it could tell.**

Only the session can call a function, so a call beneath an operator of the engine's became a *stage*, which runs first and for all rows. That suits a pure function.
Models that tested 0.6.0 found nine places where a volatile one saved wrong rows or failed, most of them in plain use.

| Rule | Where |
|---|---|
| A pipeline with such a call takes one row through all its steps, and a write through to its end | `sql/src/run/stream.rs`, `modify.rs` |
| Calls move up into that pipeline: from a lateral item with its rows, from a union's sides, and from beneath a sort whose order an index gives | `query/src/bind/routine/place.rs`, `lift.rs` |
| Conditions that do not read an item's result come before it. For a join or a `WITH` query, a copy of them first asks whether any row is left | `spare.rs` |
| A subquery that stands alone is a *late* stage, which runs when an expression first asks | `late.rs`, `sql/src/run/stages/late.rs` |
| Any other stage is watched: a write for a row that may not be reached is refused, and so is a read that the statement's later writes outdate | `sql/src/program/timing.rs`, `run/stages/early.rs` |
| A lock above a stage takes its recheck from the plan as it was before the cut | `Layer::uncut` |

## Choices

| Question | Chosen | Instead of |
|---|---|---|
| Refuse by what a function declares? | By what it does | Functions are volatile by default, so most that are declared so only read |
| Run joins and subqueries in the session? | No | A second executor, with a query for each row. Lifting covers the usual forms |
| Move a join beneath a lateral call? | A copy that only asks for a partner | The join itself, which may repeat rows and so calls |
| Is a subquery in a condition late? | No | It could not be a key, and `WHERE owner = (SELECT me())` would read the whole table in the session |
| Does a `COPY` with a volatile default go by rows? | Once that has read the table | Always, which would end loads into tables whose keys come from such a function |

PostgreSQL's calls in a join depend on its plan. Here the items are reached in the order written, except that one whose results choose the others' rows always runs.

## Triggers

All four kinds of write take a row through `ready_row` (`BEFORE`, then generated columns) and `write` (then the `AFTER` conditions). `Namespace::triggers` adds generated columns to those that a write names.
Each action of a foreign key binds its own triggers. If those can read, its children are written one at a time, in their parents' order.

## What it costs

Counted, not timed. A statement without functions or triggers sends nothing more.

| Case | More |
|---|---|
| A volatile function in the `WHERE` of a write or a lock | A round for each row that passes, in place of one for 1,024 |
| One in `FROM` or `WITH`, beside conditions or earlier items that do not read it | One query, which stops at its first row |
| A cascade with a `BEFORE` trigger that is not folded | A round for each child whose keys or index entries change |
