# How a store defeats a paused or cut-off holder

[fencing-and-credits.md](fencing-and-credits.md) gives the rules. This entry is about what it took to make
a store keep them. The options here were argued, and then tested in the simulator; none was timed.

There are two kinds of stale holder. A client whose lease ran out is refused by the tablet's owner. An owner
that was replaced while paused or cut off can be refused only by stores, and its writes carry perfectly good
tokens. So the epoch does the daily work, and the token check is a second line against a bug in the owner. The
simulator treats any refused token as a failure, and a test sends one straight to a store.

## Seals are not written down

The plan was to journal each seal before answering. But an epoch names each store's run, and a restarted store
acts for no earlier run, so a restart already seals everything. A durable seal would add nothing, and would not
survive an old disk anyway. Seals now live in memory. A takeover needs no disk write to read the old log, and a
store with a stalled or full disk can still be sealed.

That leaves a log which is sealed and then dropped: to the store, a late append looks like a new log. Keeping a
tombstone for ever has no bound. Instead each append says where its tablet is in the map, and a store asks of an
unknown log the same question that made it drop the old one. Maps only move forward, so the answer cannot change.

## The floor comes after its checkpoint

A floor lets stores forget single keys. The first interface sent it along with the checkpoint that set it. Working
through a takeover showed two ways for that to fence a live lease:

1. A lease ends, and a checkpoint leaves it out of the floor's exceptions. One store gets both records, and the
   owner dies. Recovery drops them, so the successor thinks the lease live, and that store refuses its writes.
2. A successor recovers an unsaved end of a lease, saves its first checkpoint, and dies before its log is in the
   map. The next successor reads other stores, and does not find that end.

Asking owners to list every lease that any successor might think live was possible, but easy to get wrong. Now a
floor is sent only once its checkpoint is saved and its log is in the map. The exceptions are then simply the
leases that are live in that checkpoint.

Exceptions name a span as well as a token. With tokens alone, forgetting the keys under the floor would let an
excepted token write a key on which the store had seen a higher one.

## Knowing a wiped disk from an old one

Counting "at most two" doubtful stores ends a log wrongly when three disks are wiped: three shards plus two is
under six, so a saved record looks unsaved. Two things stop that. A journal lists the runs that it holds in full,
so a wiped or damaged store says so and is counted whatever the total. And each append tells the store how far
the log is saved, so recovery never ends before a point that any store remembers. Three disks that are all merely
old can still fool it, since nothing on them shows their age.
