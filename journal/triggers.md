# Triggers

**Only the general path fires triggers. A write that has any is offered to no other, unless they fold into its `SET`.**

Twelve of the 27 applications that we surveyed have triggers: 58 after rows, 27 before rows and 58 by statement. A write can go by an owner, the express lane, a pipeline's batch, a load or a sweep
of a whole range, and a route that forgot a trigger would lose an audit row without a sign.

## The shape

| Piece | Where | Job |
|---|---|---|
| The definition | `catalog/src/trigger.rs`, `sql/src/ddl/trigger.rs` | A part of its table, so each change raises the table's version and tablets refuse older plans |
| Binding | `query/src/bind/trigger.rs` | Keeps the triggers that this write can fire, with their conditions. With none, `Writing::triggers` is `None`, and that test is all that it pays |
| Folding | `query/src/plan/trigger.rs` | Turns bodies that only set `NEW` into a list for `UPDATE` |
| Firing | `sql/src/routine/trigger.rs` | Four hooks, for before and after a write and a row. `AFTER` triggers wait in the attempt, and deferred ones with the deferred foreign keys |

## The rules

- A `Writing` with triggers has no plan for an owner, owes no leases, is not swept, and never counts as `alone`. The express lane and batches ask for just those, so they need not know of triggers.
- If a function may run during the write, the statement counts as one that [calls routines](routines.md). Its own reads then miss the function's writes, and a row that both change is an error.
- The queue belongs to the attempt, and what is deferred to every mark. So whatever starts again has forgotten its firings.
- A plan with a folded body needs only its table's version to run. So replacing such a function raises that too.
- A firing keeps the role that caused it, as in PostgreSQL 18. For a foreign key's action that is the table's owner.
- A restore's `COPY` is planned without triggers, and an archive's rows pass through no statement.

## Choices

| Question | Chosen | Instead of |
|---|---|---|
| Where are the hooks? | In `INSERT`, `UPDATE`, upserts and actions | In `Executor::changes`, which all of them pass. But `RETURNING` and generated columns come before it, and copies of a table pass it too |
| May a `BEFORE ROW` trigger see earlier rows? | Yes. The statement finds all its rows, and then writes them one by one | Batches. A trigger that keeps one doctor on call would then let all of them go |
| A transition table | A parameter that is an array of rows, given to the statements whose text has its name | A temporary table, which needs storage and a change to the catalog |
| `TG_ARGV`, which counts from 0 | Its subscripts, and those of its plain copies, are shifted when the body is compiled. Any use that would show or lose the bound is refused then | Arrays with a lower bound, in every operator and format |
| Fold `IF`? | No. `WHEN` folds, and covers the usual case | A `CASE` for each column that any branch sets |

Nothing was timed. `EXPLAIN` shows that an update with a folded trigger is still one request, and a test holds it to that.
