# Building an index beside its writers

Builds have since moved to [the bulk path](bulk-load.md#indexes), and no longer start again or hold writers.

## The problem

A build leased the whole table, and held writers for 13 s on 3 million rows. It also held the catalog's one lease, as did a large `COPY` and
`CREATE TABLE AS`, so no other definition could change and nobody could be granted anything.

## Two ways

Both were argued, and the second was built.

**Writers keep the unfinished index up,** as in PostgreSQL. One transaction announces it, a backfill leases the rows a range at a time, and another
transaction declares it ready. That needs a third state in the catalog, and cannot run inside a migration's transaction. A failure leaves an invalid index that slows
every write. And our unique entries are keyed by their values alone, so deleting a row that has not been reached could remove the entry of its duplicate.

**The build follows the table.** Owners keep recent versions in memory for snapshots, so they can list the keys that have changed since one. The
build reads those rows at the old and the new snapshot, and mends their entries. Writers do not know of it, the statement is still one transaction, and a duplicate that it meets
really existed at some time.

One snapshot for the whole scan would keep every version in memory for as long as the build takes, and a new owner has only those since the last flush. So the
snapshot moves on twice a second, and the entries are always those of the table's first rows at the present one. Losing it starts the build again.
That is the weakness of this way: a build of hours over thousands of tablets would meet a loss sooner or later, and after four it falls back to holding writers. Mending only the
lost tablet's entries would need a pass over the index, and was not built.

The last step needs the whole table, and writers queue behind that request. So one long transaction would still stop them all. The build now waits for half a second, gives up all its leases, and tries again.

## The catalog's lease

Leasing only the names involved, or merging two drafts at commit, would free every statement. But object numbers come from the catalog's version, and two changes that used
to wait for each other would begin to fail. The three long statements need far less: they fill storage that nobody can name, and only then take the lease and check their names again.

That broke the rule by which storage is swept up, that whatever the catalog does not name is garbage. So such storage is made under a *guard*, a lease on a key of its own, and
a commit sweeps only while there is none. A guard can be lost like any lease. That matters only if the catalog has changed meanwhile, so only then is it confirmed.

A load holds its table and then wants the catalog, and `ALTER TABLE` takes them in the other order. It would have blocked everyone while it waited, and then deadlocked with the load. So
it first waits at a *gate* with the table's name, holding nothing.

## What it came to

Eight clients updated indexed columns of random rows among 600,000, in a lightly optimized build at a load average near 70. Each index was then compared with its table for the changed rows.

| Build | Took, s | Longest write, s |
|---|--:|--:|
| Plain | 13 | 0.12 |
| Unique | 20 | 0.22 |
| Plain, with an owner of the table killed 2 s in | 29 | 0.39 |
| Unique, the same | 29 | 0.65 |

One of the last two lost its snapshot and started again. A build itself is no faster than before: entries that do not rise still go through small transactions.

## What went wrong

The first version asked the tablets to confirm their layout before the last step, to notice rows that were given up after a loss. That made `REINDEX`, which is the cure for such a loss, fail with
the loss's own error. An existing test caught it. Such a table now gets the old build.
