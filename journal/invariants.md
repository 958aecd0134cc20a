# Invariants at run time

The simulator checks the promises from outside, for the code and the faults that it has. In production a bug in the lock table would simply save a stale write.
A node that stops costs a takeover of under a second, so the core now checks itself in every build.

## How to stop

`assert!` was not enough. A panic aborts the process, except on a query's thread or in a client's connection, where it ends only that query or connection.
The hybrid clock is read there, and the locks do not poison. `invariant!` sets a flag before it panics, and the hook aborts on that flag wherever it is.
Aborting in the macro itself would have been shorter, but tests and the simulator could then not say which rule broke.

## What to check

Each check is a comparison, or one more search of the lock table for a key that is being written. We did not measure their cost apart. These were argued and left out:

- **The last token of every key.** Its memory has no bound, and the stores already check it. The owner checks that *all* its tokens rise, which is one word.
- **One holder of a key, literally.** It is false by design: a transaction has a claim of its own inside the explicit lease that it acts under. The rule is that
  all who hold a key being written hold it by one token. A large transaction that has ended also keeps claims while they are freed in slices, so only live holders count.
- **Anything checked while replaying a log.** A bad record would stop each successor in turn, and so the whole cluster.

## A peer is not an invariant

For the same reason, no request may break one: a gateway would retry it at every new owner. Three could have. A token that a gateway brought could lie above the
ceiling, so the owner now passes it with its clock first. A time near 2^64 would exhaust the clock, and a decision could commit below its own prepare. Both get errors.
A test sends an owner 10,000 requests that make no sense, and replaces it after every 500.

With tokens issued above the saved ceiling planted, the simulator at first reported only that seeds ran out of CPU time: the node went on with one task dead, and spun. A seed now
ends at a panic, as the process would, and 36 of 100 name the invariant.
