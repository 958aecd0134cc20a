# One binder and one plan for every statement

## The problem

There were two planners. One bound lookups and writes, over the positions of one table's row. The other bound queries. A statement
that needed both was cut up as syntax: subqueries were lifted into a select list, a locking subquery became a parameter or a made-up
table, and the pieces were bound apart. Playing PostgreSQL's tests, and two-session scripts, on both systems showed what that cost:

| Fault | Cause |
|---|---|
| A `DELETE` removed three rows, not one | Its locking subquery was bound outside the `WITH` that named its table |
| A `DELETE` removed the wrong rows | Its target was bound as a query's `FROM`, where a `WITH` query hid it |
| Two workers claimed one job | The recheck dropped conditions with a volatile call, lest `random()` be asked twice |
| `random() < 0.1` passed 1% of the rows | The other planner's recheck did ask twice, for every row |
| An outer `LIMIT 1` locked every job | The locking subquery ran first, to its end |

Each had a small fix, and each fix would have had to be made in two places that could not see each other's names.

## The decision

The query binder binds everything. `Lock` and `Write` are operators of its plan, and a call that acts is an expression. Only then is
it decided who runs what. The second planner's 2,000 lines went. Three ways to run such a plan were argued, and only the last was built:

- **The engine runs it all, and calls back to the session** to lease, write and act. This is the most general, and would allow a
  correlated `FOR UPDATE`. But the engine pushes batches, and a lock must not run one row ahead of its `LIMIT`. A one-key statement would
  still need a path of its own, chosen from the same plan.
- **The session interprets every operator,** a row at a time, with the engine only for large scans. That is a second join, sort and
  aggregate, and so two answers again.
- **The session runs only operators that give no more rows than they take:** filter, compute, limit and lock. Over such a chain, the rows
  that the top is sure to use say exactly how many to take from the foot, so batches and PostgreSQL's laziness go together. A chain
  beneath anything else runs first, and the engine reads its rows.

The price of the last is that a limit does not reach through a join into a locking subquery. PostgreSQL's does or does not, by its
plan. We lock all of that subquery's rows, and refuse the one form where this does harm in silence: `SKIP LOCKED` with no limit of its own.
Running the join again for each few locked rows would be exact, but would scan the other table each time.

A scan now carries its access path, whose values are expressions that read nothing of the scanned row. They may read another row, so
a lookup can later stand under a join. The engine's key ranges come from the same code, and it gained `OR` by that. Lookups gained views,
subqueries in `FROM`, and several `IN` lists.

## Rechecks

The old rule searched again, at a new snapshot, whenever a column that a join used had changed. That picks up rows which PostgreSQL
would not. With a bound plan the recheck can be read off it: the conditions, values and subqueries between the locked scan and the lock
that depend on that scan. The row keeps its partners, and subqueries keep their snapshot. It runs only if a column that it reads has
changed, so without a race each volatile call is made once.

We differ in one place on purpose. PostgreSQL turns `EXISTS` into a join, and then rechecks against the one row that had matched, or for
`NOT EXISTS` against none. So it can delete a row that has just gained a match. We ask the subquery again.

Our first recheck of a lateral subquery looked for the same output row again. A comparison with PostgreSQL showed that this drops a row
whose output reads the changed column. It now finds the partner by its tables' keys.

## A row whose key changes

PostgreSQL follows a row to its new version. Our rows have no identity but their key, so a waiter took a moved row for a deleted one,
and skipped it. These were argued:

| Way | Why not |
|---|---|
| Search again whenever a row is gone | Deletes are common in queues, and a cursor cannot search again. It also misses a row whose old key another row has taken |
| Search again whenever a recheck fails | It finds rows that match only after the wait, which PostgreSQL is known not to |
| Store a forwarding address in the tombstone | Exact, but it changes the log, the segments and compaction |
| A marker row in a system table | It puts one central tablet in the path of such commits |

Instead a commit says whether it changed a key, and each owner remembers when one last did. Every grant carries that time. If a leased row
has changed or gone, and the time is after the statement began, the statement starts again with its leases. That is what it would have done
had it arrived a moment later. Nothing is stored: a new owner gives the time that it opened, which costs at worst a needless second search.

## What it costs

These are µs of the gateway's CPU time, kernel included, for one connection on rows that its transaction holds. Cells are medians of 15
rounds (7 for the last two rows), in which the builds took turns, on 32 cores at a load average near 60. The noise is about 10%.
"Before" has the new parser and the two planners.

| Statement | 0.1.0 | Before | After |
|---|--:|--:|--:|
| Prepared `UPDATE` by key | 12.4 | 12.9 | 12.8 |
| Prepared `SELECT .. FOR UPDATE` by key | 12.3 | 12.2 | 12.2 |
| `UPDATE` by key, literals lifted | 8.8 | 9.2 | 10.0 |
| Prepared lookup of two keys | 16.1 | 16.2 | 17.2 |
| `UPDATE` by key, bound each time | 77 | 42 | 82 |
| Claiming the first of 1,000 jobs | 812 | 867 | 937 |
| `UPDATE` of 100,000 rows, each | 5.0 | 4.3 | 5.8 |

The first five rows compare adjacent commits. A later build gave 12.8, 13.5, 8.9, 17.5 and 83, and the last two rows are from that build.
A cached one-key statement did not move, as its short path is now worked out once, when it is planned.

We had guessed that binding through the general plan would add a few µs. It adds about 40, all that the new parser had saved. The profile
is flat, with allocation on top. A bulk update pays for decoding each row twice, since rows wait for their write in stored form. The claim
was at first 40% slower, because a lookup decoded its whole page to give one row.
