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
| A stage whose first row reads the written table *feeds* the write, whose query then runs once for each of its rows | `sql/src/run/stages/early.rs` |
| A write tests rows ahead, and leases them together, until a call is about to do more than compute. That call is stopped, and made again in its turn | `test_ahead` in `stream.rs` |
| Any other stage is watched: a write for a row that may not be reached is refused, and so is a read that the statement's later writes outdate | `sql/src/program/timing.rs`, `run/stages/early.rs` |
| A lock above a stage takes its recheck from the plan as it was before the cut | `Layer::uncut` |

## Choices

| Question | Chosen | Instead of |
|---|---|---|
| Refuse by what a function declares? | By what it does | Functions are volatile by default, so most that are declared so only read |
| Run joins and subqueries in the session? | No | A second executor, with a query for each row. Lifting covers the usual forms |
| Can a stage's read be shown to miss the rows that are written? | No. It feeds the write instead | Calling again at the end and comparing, which refuses a function that looks up its own row, and misses writes that cancel out |
| Test ahead if a function reads other tables? | No | A later row must see what was committed while an earlier one waited. Such a call takes a round anyway |
| Move a join beneath a lateral call? | A copy that only asks for a partner | The join itself, which may repeat rows and so calls |
| Is a subquery in a condition late? | No | It could not be a key, and `WHERE owner = (SELECT me())` would read the whole table in the session |
| Does a `COPY` with a volatile default go by rows? | Once that has read the table | Always, which would end loads into tables whose keys come from such a function |

PostgreSQL's calls in a join depend on its plan. Here an item runs unless it is outer-joined to no row, or an earlier item that has one row at most has none. One whose results choose the others' rows always runs.

## Triggers

All four kinds of write take a row through `ready_row` (`BEFORE`, then generated columns) and `write` (then the `AFTER` conditions). `Namespace::triggers` adds generated columns to those that a write names.
Each action of a foreign key binds its own triggers. If those can read, its children are written one at a time, in their parents' order.

## What it costs

Counted, not timed. A statement without functions or triggers sends nothing more.

| Case | More |
|---|---|
| A volatile function in the `WHERE` of a lock, or one that does more than compute in that of a write | A round for each row that passes, in place of one for 1,024 |
| A stage that feeds a write | A query and a round for each of its rows |
| One in `FROM` or `WITH`, beside conditions or earlier items that do not read it | One query, which stops at its first row |
| A cascade with a `BEFORE` trigger that is not folded | A round for each child whose keys or index entries change |
