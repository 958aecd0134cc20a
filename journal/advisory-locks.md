# Advisory locks

Migration tools take an advisory lock so that only one of them runs. So the lock has to hold on every node, also while nodes fail.

## Options

None was timed. They were judged by what a fault does to them.

| Option | Gains | Why not |
|---|---|---|
| Transaction leases of a second, long transaction | No fsync. The search for deadlocks nearly covers them | An owner's failover forgets them, and its successor grants the lock again before the first holder can know. Half a second's stall of one node would end every holder in the cluster |
| The same for `xact` locks only, in the transaction itself | No fsync for those | A connection's two kinds would wait for each other on one key, and a savepoint could not give one back |
| One key for each sharer, and for an exclusive holder all keys but its own | The modes of one connection never meet | Two ranges are not taken at once, so a sharer that upgrades deadlocks with a waiter, where PostgreSQL lets it pass |
| **Explicit leases that the gateway renews** | They are in the log, and a commit can act under them | Chosen. It costs a save to take one and a save to end it |

## Design

- A connection has one lease for each key, and counts its calls. `Convert` changes the lease's mode at the owner in one step, so an upgrade or
  downgrade never lets go. Each makes a new user of the lease, so that a late copy does nothing.
- A waiter asks for a transaction lease, and makes it explicit once granted. That is one round more, but a cancel leaves nothing behind.
- Ending the connection is not enough when its node stalls, since a commit may be on its way. So each commit that writes names the connection's locks,
  as it does any explicit lease. `advisory_lock_has_one_holder` sends such a write.
- The term is 10 s, against 3 s for a transaction's leases. A lost lock costs a connection, and perhaps a long migration, while a longer term only delays the next holder after a crash.

## Deadlocks

Owners report only waits for transactions. But nothing else can wait for an advisory lock than another call of this family, so each such cycle has one of those calls on it.
That call follows the chain from connection to connection, as writes behind `LOCK TABLE` already did. It first looks after 125 ms, and in the end once a second.

Two waiters may find one cycle at once. So a waiter that finds one takes a lease on one fixed key, looks again, and leaves its line before it frees that key. Exactly one fails.

The first version let any waiter on a cycle fail. A story showed that wrong where a sharer only stood behind a waiting writer: another waiter found the cycle first, and failed.
Now a waiter fails only if each on the cycle has what the one before wants, and one that is only in line goes to the front. A waiter for a row cannot be sent there, so such a cycle
counts as a deadlock once it has been found ten times.

## In `WHERE`

Queues write `WHERE pg_try_advisory_lock(id) ORDER BY ... LIMIT 1`. Such a condition is taken out of the filter and computed after the sort, where the session stops at the limit.
PostgreSQL tests it in the scan, so under a sort it locks every row. Here only the rows that are returned, or that `OFFSET` skips, are locked.

## Limits

All locks are in the catalog's table, so they are as fast as its tablets. Row leases remain the way to lock at a high rate.
