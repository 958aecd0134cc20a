# When a lost transaction lease reaches the client

## The problem

On an overloaded machine, with no fault injected, one pgbench transaction failed and a test of snapshots got a `40001`. PostgreSQL gives
no such error at READ COMMITTED. The messages had not been kept, so we ran both workloads for 20 s each under stalls made with SIGSTOP:

| Stall | pgbench's transactions that failed | Two-statement scripts that failed |
|---|--:|--:|
| None, at a load average of 55 to 70 (40 s) | 0 of 12,063 | 0 of 8,504 |
| Every node at once, 1 s or 3.5 s | 0 of 8,209 | 0 of 6,345 |
| One node at a time, 0.4 s | 0 of 7,135 | 0 of 5,743 |
| One node at a time, 1.5 s | 6 of 9,153 | 3 of 5,631 |

Each failure was "the transaction lost a lease". A node that stalls for over half a second cannot be told from a paused one, so its tablets
are taken over, and transaction leases die with their owner. We infer that the first failures were this too.

## Options

These were argued, not measured.

- **Take the leases again at commit, and go on if the rows are unchanged.** No data would be harmed. But another transaction may have held
  the lease meanwhile and acted outside the database, and both would be told that they had succeeded.
- **Replay the transaction, and compare its answers with those already sent.** The same objection, and a frozen holder's blind write
  would land on top of its successor's.
- **Run again only what the client has seen nothing of.** That is a new transaction, and nobody can tell it from a late start.

We chose the last. It already covered a single statement, and now covers a block's first statement and a script with no `BEGIN`, whose
buffered answers are taken back. The snapshot test again allows no rollback. A block that has been shown rows under a lease still fails
with `40001`, and so pgbench can still see one when a node stalls.
