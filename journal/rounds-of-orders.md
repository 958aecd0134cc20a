# The requests and rounds of an order service

Requests were read from `leasegrid_owner_requests_total`, on 20,000 orders. Rounds in sequence were counted by reading the code: R is a round trip to an owner, C its
confirmation, and F an fsync. A decision is a request, but nobody waits for it.

| Work | Requests | Of which | Rounds |
|---|--:|---|---|
| Update an indexed status | 5 | 1 lease, 2 prepares, 2 decisions | 2R + C + F |
| New order | 34 | 4 counts, 10 leases, 10 prepares, 10 decisions | 9R + 8C + F, and 13R + 12C + F before the try below |
| One event | 5 | 1 count, 2 prepares, 2 decisions | 2R + C + F |
| Read by a unique index | 2, then 1 | The entry, unless the node remembers it; the row | R + C for each |
| The last 20 orders | 2 | The entries; then one request for each tablet of rows | 2R + 2C |
| An order and its shipments | 3 | The order, the entries, the shipments. No engine starts | 2R + 2C, since the first two go together |

## What went

A read at a snapshot that owners have given needs no confirmation. The owner answers only under its saved ceiling, and a successor writes above that. A deposed owner may hear a wrong
verdict on a prepare, but acts on a verdict only once it has saved it, which it cannot. So each read of a `REPEATABLE READ` transaction, and each page of a long lookup, is R where it was R + C.

That changes no row of the table. Their reads guess a snapshot, which saves a whole round, and must then learn from a true owner that nothing is newer. Plans of scans stay
confirmed too, since a deposed owner could name files that are gone.

## What stays

All of these were only argued.

| Idea | Would save | Why not |
|---|---|---|
| A block's index entries are leased by its prepares, as a lone statement's already are | 5 of a new order's 34 requests, and no round | A lone statement runs again if an entry is taken. A block cannot, so its `COMMIT` would fail at `READ COMMITTED` beside any serializable reader of that index |
| `CACHE n` asks nothing while it has values | 4 requests, and 4 (R + C) | It would give out values during another session's `RESTART`, unless commits learn to refuse old blocks |
| Children and their indexes in the parent's tablet; stripes for a rising index | Half of a new order's requests or more | Not built. It is the only way that we see to that goal |
| One request for each owner, not each tablet | Perhaps a third of the last 20 orders' requests. They took about 12, once load had cut the table into 51 tablets | Each tablet must still be confirmed. It was [built later](reads-by-index.md) |
| A pipeline's ranges are read and leased ahead too | About 28 of the 32 rounds of TPC-C's delivery | That is 4% of its transactions |

## The first TPC-C at size

At 100 warehouses `2cd1db75` did 2,690 transactions a second with 64 clients and 4,810 with 256, in one run of 8 s each, and its tables were consistent. The profile was flat, and the stock level's join
ran as lookups. So we counted rounds by reading, and requests by logging each one's kind.

**A pipeline took a round for each statement,** unless all were inserts or all alike. A new order took 19 before its commit, and now takes 3. A payment took 4.6, and now 2.6.
Reads by key go together at a guessed snapshot, so none shows less than the one before it. For leases:

| Option | Verdict |
|---|---|
| Wait for all at once | It deadlocks clients that keep to one order |
| Take what is free, and give back single keys | Argued. If a cancelled statement's release arrived late, the owner would keep the transaction but not that key, and a commit checks only the oldest lease |
| Give back with `Unlock` | Argued. Safe, but a late copy would end leases that were taken since |
| **Give back whole tables, as of a time** | Chosen. It serves only tables in which the transaction has no lease yet, which is the usual case |

An insert in a block uses the same try. We had counted one lease round for each of a new order's four, but a transaction's first insert into a table took two.

**A `REPEATABLE READ` transaction asked every tablet of the cluster** for the time, pinned each, and unpinned each. Order status is 4% of the mix, and made about 45% of all messages to 170 tablets.
It already fetched a fresh map first. A commit's time was issued by one of its tablets, and the owner that this map shows for an open tablet either issued it or has passed that tablet's ceiling.
So one answer from each such owner is enough, and only tablets that are not open, or whose owner was replaced meanwhile, are still asked. None need wait for prepares, since no participant is left out.
Pins now go with the gateway's tick, as a statement's do. Sending them at once dated from before a move waited for that tick.

**Neither gain is timed on TPC-C.** In a first comparison PostgreSQL had not finished loading and one run after 150 s. In a second its three servers took about 67 GB, and ours then found the disk full.
Its 917 and 4,372 a second there, straight after the load and with a p50 of 26 ms or more, are not its true speed.

## What the table gained

One run before, and the median of three after, on different hosts. PostgreSQL's own rates differed by up to 12% between them, and other changes came in between too.

| A second | Before | After | Its change |
|---|--:|--:|---|
| Queue | 1,806 | 3,437 | [Three faults](queues-and-hot-keys.md#the-short-path-was-lost) |
| Order and shipments | 66,400 | 74,400 | The entries are read beside the order |
| New order | 7,440 | 7,390 | Four rounds fewer |

We had expected a quarter more new orders. Their p99 went from 93 to 67 ms, but with 256 clients the 34 requests seem to set the rate, and not the rounds. Fewer clients were not timed afterwards.
