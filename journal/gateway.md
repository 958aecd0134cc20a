# The gateway: few messages, no timers, and one way to retry

These were argued, not measured against each other.

## Splits while a request is in flight

A request names keys, and the tablet that holds them may move or split before it answers. One option is
for each operation to handle that itself. We chose one routine (`route.rs`) that builds the request afresh
from the current map for every attempt. A split then only means that the remaining keys take more steps.

It has one trap. An owner remembers outcomes by request identity, and both halves of a split inherit them.
A remembered answer can so list more keys than the retry asked about. The first protocol answered renewals
and releases by position, which would have matched answers to the wrong leases; they now answer by token.

## Forgetting outcomes

A retry must not apply twice, so owners remember outcomes. Keeping each for a fixed 30 s would be 300,000
entries per node at 10,000 commits a second, in every checkpoint. Instead each request carries the lowest
identity that its gateway might still send again, and owners forget everything below it. In steady state
they keep about as many outcomes as there are requests in flight.

## Timers

A timer for each transaction's renewal would be paid by every millisecond-long transaction, to serve the rare
long one. One tick per node (250 ms) scans the live transactions instead, and stops when there are none.

That tick also began the searches for deadlocks, and the mark above was all that owners heard. [waiting.md](waiting.md) says how both failed.

## `pg_xact_status`

An id does not say which tablets took part, so there is nobody to ask. Rather than keep a directory of
transactions, `pg_current_xact_id()` leases and writes one row, named by the id, inside the transaction
itself. The row exists exactly if the transaction committed, and once its lease is free that is final.
Transactions that never ask for their id pay nothing.
