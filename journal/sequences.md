# Restarting a sequence under load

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
