# Sequences: restarts under load, and values without an fsync

## The problem

A restart moves a sequence to a new counter row and deletes the old one, so that a rollback finds the old as it was. `nextval` was an
upsert. A caller that had not yet heard of the restart made the old row again from its first value, and eight callers beside five restarts
got values twice. There was a second way, with no stale catalog: callers went on counting between `RESTART WITH max + 1` and its commit.
PostgreSQL blocks them.

## Options

All but the last were only argued.

1. **Make the row with the sequence, and only ever update it.** That ends the first fault, but sequences that were stored unused have no
   row, and it leaves the second.
2. **Have the restart lease the old counter's row.** Callers advance it apart from their transaction, so the search for deadlocks cannot
   see them wait: `TRUNCATE a, b RESTART IDENTITY` beside a writer of both would hang for ever. And after `ROLLBACK TO SAVEPOINT` the
   transaction's own `nextval` would wait for itself, since leases stay.
3. **Hold that lease in a side transaction,** and drop it on a rollback. It must pass to the real one before the commit, and callers slip
   through the gap.
4. **Freeze the row, and wait at a gate.** Chosen.

The restart leases a key that has no row, the gate, and then marks the old counter as frozen. `nextval` is one request, as before, which
updates only a row that is not frozen. If it finds none, it waits at the gate, in its own transaction if that holds anything. Then it
leases the row, reads the catalog, and makes or thaws the row only if that counter still counts. One slow path thus serves the first use,
a restart in progress, one that committed, one that rolled back, and one whose node died.

The first use of a sequence now takes four round trips where it took one.

## A retry takes the same values

We first let a retried statement draw new values, since gaps are allowed. The first test of `TRUNCATE .. RESTART IDENTITY` showed why not:
an insert that waited for it drew 1, met the new storage, ran again and stored 2. Nobody has seen a failed try's values, so the next try now
gets them again, if the sequence is unchanged.

With 16 callers on eight nodes, and eight restarts (two rolled back) each during a node's pause, none of 10,816 values came twice and no call failed.

## Values without an fsync

Each `nextval` was a saved write of one row. Callers shared an fsync, but each waited for about one and a half.

| Option | Verdict |
|---|---|
| Each node keeps a block of values | The only one with no round at all. But `setval` and `RESTART` must take the blocks back, and from a node that is silent only a timer can. A right answer would rest on clocks. Values would also no longer rise across sessions, as they did in 0.1.0 |
| Blocks, with a check that runs beside the statement's lease round | No clock, and no round in a transaction. An insert by itself must still check before it commits, and the order is lost as well |
| One request at a time from each node, shared by its callers | Saves requests, but adds half a round to each |
| **The owner saves a number ahead, and counts in memory** | Chosen. A confirmation takes the place of the fsync, and order and `setval` are as they were |

Only the last was built. It still costs a round for each statement, or each pipeline. `CACHE n` is the first option with PostgreSQL's own caveats, for those who want it.

What is in memory stands only while the row is the very version that the counter wrote. Comparing numbers would miss a `setval` to the number that was saved ahead.
So `setval`, a restart's freeze and a successor need know nothing of it. A counter goes ahead only from its 16th request without a break, and saves its true number after 0.2 s of rest.
Light use therefore skips nothing, even across a crash. A move of a busy counter's tablet does skip.
