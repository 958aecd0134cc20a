# Large loads fill private storage

At first `COPY` was an ordinary transaction. A file of 295 MB ran for 8.6 s and was then refused, since a commit
may bring one tablet at most 256 MiB. Adding a primary key or an index had the same limit.

## Options

**Write segments at the gateway, and commit their names.** This was the plan, and it skips the log, so it should be
the fastest. We worked through it and did not build it. Stores would have to spare files that no tablet names yet.
A replay would have to tell whether a commit's segments were already in the manifest. Older deletions in a memtable
would hide the new rows. And the loading transaction could not read its own rows without a new kind of overlay.

**Fill storage that nobody can name (chosen).** A rewrite already makes a new `TableId`, which only its commit
publishes. So its rows can be saved at once by small side transactions, with no change to owners, logs or stores.
A large `COPY` into an empty table swaps storage in the same way. Batches whose keys lie above all earlier ones take
one range lease and need no check for duplicates. It does nothing for a table that has rows, and holds the catalog's
lease throughout.

## Results

On 8 cores, a million rows took 4.5 to 5.3 s, and PostgreSQL 15 with two synchronous standbys 3.5 to 4.6 s. So the
goal of matching it is missed by about a quarter. Eight million rows loaded in 38 s. Of 21 s of CPU for a million rows,
the core threads took 10, SQL 5, disk writes 4 and flushes 2. The last tablet splits every 0.3 s, for about 0.1 s.

We guessed that a deeper queue would hide those pauses. A build with 32 batches in flight instead of 6 took 6.2 to
6.8 s, so we went back. That build had other changes too, and we did not time the return. Writing segments directly
remains the way to a large gain.

## Segments after all

Private storage had removed most of the objections to the first option. Nobody reads it, it has no deletions, and adopting
a segment twice changes no row. What was left was sparing files that no tablet names yet. A reservation at the owner would
be lost at every split, so instead the layout of storage that is filling has version 0, which survives splits and
takeovers, and while it does, tablets vouch for every segment whose id has its top bit set.

| A million rows of `scripts/compare` | Through the log | Straight to segments |
|---|--:|--:|
| CPU of all nodes, on a busy machine | 14.9 s | 2.1 and 3.4 s |
| On core threads | 8.3 s | 0.5 s |
| Time on 12 quiet cores (PostgreSQL: 2.6 to 3.6 s) | 3.9 s | 1.3 to 1.5 s |

Parsing on one thread is now the limit. Batches that are not above all earlier keys still take the log, since they must
be checked for duplicates; so does most of an index whose order is not the table's.
