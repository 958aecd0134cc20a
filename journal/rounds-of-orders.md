# The requests and rounds of an order service

Requests were read from `leasegrid_owner_requests_total`, on 20,000 orders. Rounds in sequence were counted by reading the code: R is a round trip to an owner, C its
confirmation, and F an fsync. A decision is a request, but nobody waits for it.

| Work | Requests | Of which | Rounds |
|---|--:|---|---|
| Update an indexed status | 5 | 1 lease, 2 prepares, 2 decisions | 2R + C + F |
| New order | 34 | 4 counts, 10 leases, 10 prepares, 10 decisions | 9R + 8C + F |
| One event | 5 | 1 count, 2 prepares, 2 decisions | 2R + C + F |
| Read by a unique index | 2, then 1 | The entry, unless the node remembers it; the row | R + C for each |
| The last 20 orders | 2 | The entries; then one request for each tablet of rows | 2R + 2C |
| An order and its shipments | 3 | The order, the entries, the shipments. No engine starts | 3R + 3C |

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
| The order and its shipments' entries are read together | R + C, and no request | It helps only with few clients. An index that includes the shipment's columns saves that round and a request |
