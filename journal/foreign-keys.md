# Foreign keys

Most applications' schemas have them. The hard part here is that rows are leased for seconds, on purpose. If a child's insert took a shared lease on its parent, as
`FOR KEY SHARE` did, every event would wait for whoever holds its shipment.

## The lease on the parent

These options were judged on paper, and only the last was built.

| Option | Why not |
|---|---|
| No lease. The commit checks that the parent is there | A delete that has found no children does not know of one that commits just after. It would need a count or a time on each parent, and one side would fail where PostgreSQL waits |
| A shared lease on a made-up key beside the row | A lease on a range or a prefix covers that key too |
| One weaker mode, and a delete upgrades its lease, as in PostgreSQL | Under an explicit lease the upgrade would wait for that lease itself |
| Two modes that meet only each other: share a key, and change it | A delete takes the row and then waits for a sharer, who then updates that row. "Insert a line, then update its order" would deadlock with any delete of the order. So would `ALTER TABLE` |
| **Those two, and `Total`, which takes the row and its key at once** | Chosen |

A `DELETE` of a referenced table, and every exclusive lease on a whole table, ask for `Total`. An update cannot know that it changes a key until it has the row, so it adds `KeyChange` afterwards,
as does a delete under an explicit lease. That request passes the line, whose members all wait for its row.

`FOR UPDATE` of a referenced table asks for `Total` too, as in PostgreSQL. At first it did not, so that no lease at all would hold up a child. But applications lock a parent, find no
children and delete it. The cascade then took a child whose insert had been acknowledged in between, where PostgreSQL refuses that insert. `FOR NO KEY UPDATE` still lets children in.

Two rules of the lock table had to learn of sharers. A holder goes first in line, and a search for deadlocks counts every holder near a waiter. A crowd that shares a hot key and queues
to update its row would have been served last to first, and each would have waited for itself. So a shared key counts for either only if some waiter conflicts with it.

The lease is on the parent's row, also for a reference to a unique key. Leasing the entry would save a round, but brings back the deadlock above.

## Why it holds

- A child's commit confirms its share at the parent's tablet, like any lease, so it fails if an owner has forgotten it. A prepare logs the share.
- A parent's writer looks for children only once it has shut sharers out, at the latest rows whatever its level. No row can become a child after that.
- A child can still change its own primary key, which needs no parent. So if a row that was found is gone by the time it is leased, the search runs again.
- A share is granted beside a writer. So unlike other grants it must wait for prepared writes, or it could miss a parent whose insert was acknowledged.

## The checks

`Executor::changes` sees every row of the general path, loads included, and notes the distinct values of each foreign key. One-row plans that run at the owner are not offered for a write that could have such a duty.
`check_outcome` does them in PostgreSQL's order, but for all rows at once. A deferred check keeps values and not rows: if a parent is missing, it asks whether any child still wants it.

Children are found by an ordinary query, planned each time. So the planner picks an index or a distributed scan, and later kinds of index need no code here. Validation is one anti-join.

## Deep cascades

A delete down a chain of 5,000 rows took 12 to 20 s, in a lightly optimized build on a busy machine. Each level is a query and a lease, and nothing but waiting showed in the profile.
A recursive query has a round for each level too. So at depths 16, 32 and so on, the cascade scans up to 512 rows of the table for each level so far, and leases the descendants that it finds. The rows that
come with those leases say which really are. They are deleted together, and their ordinary duty finds any child that was missed, so the argument above is unchanged. That chain now takes 0.2 s.

The prices: a row that someone moves away at that moment may be leased for nothing, and a table that is referred to twice by one table is left out, since the order of its deletions can decide a `RESTRICT`.

A wide cascade is linear, and was left. A million children took 17 s in that build, where deleting them directly took 11, and PostgreSQL 1.4. Each row needs its lease.

## A row that two actions update

Seed 93 of the topic `cascades` fails in PostgreSQL 18 with `23503`, and succeeds here. One action gives a row a new parent, a second changes another of its references, and a cascade
deletes the new parent. PostgreSQL seems to check all references again when a transaction updates a row a second time, and does so before that parent's `SET NULL` has had its turn.
Here only changed references are checked, and the `SET NULL` then mends the row. That error is not copied.
