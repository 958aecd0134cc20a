# The lock table

The common case is one row held for a millisecond. The cases that hurt are a million rows in one transaction,
10,000 waiters on one row, and 10,000 leases that expire together. The options here were argued, not built.
The first section no longer stands: see [waiting.md](waiting.md).

## Finding conflicts

An interval tree serves rows and ranges alike, but makes every row pay for ranges. A list of ranges beside a map
of rows is quadratic once a client leases 10,000 prefixes. We keep a tree of rows, and a second tree that cuts the
key space into stretches, each with the ranges that cover it. With no range claimed, the second tree is empty. Many
ranges that all overlap each other still cost quadratic memory.

Each queue is sorted: exclusive holders, shared holders, then waiters. A release looks only at the head of the
line, and a new reader skips the other readers by binary search. One test takes 500,000 rows and 50,000 ranges and
then serves 20,000 waiters on one row. The whole file of tests runs in about a second.

## Who may jump the queue

Strict order deadlocks an upgrade behind a waiter that wants the same row. Deciding afresh at each release who may
pass whom would look at every waiter each time. So it is decided once, on arrival: a holder goes to the front if it
already has something that the line waits for.

## Expiry

A heap of deadlines would take 150,000 entries at 50,000 transactions a second, nearly all for holders long gone.
The table keeps only the earliest deadline, and then passes over its holders, at most every 20 ms. A renewal is one
store to memory. The price is that a lease can end 20 ms late, so a write or renewal also checks its own deadline.

## Keys stay locked while writes settle

A write under an explicit lease could pin that lease. But the lease may end, and leave the log's checkpoints, while
the write is still prepared. Instead the writer takes a claim of its own inside the lease. Then every admitted
write has a pinned claim, and the lock table is also the index of undecided writes that reads must wait for.
