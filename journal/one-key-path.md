# One key, from the client's socket to its owner and back

## The problem

The sessions' threads took 167 of an update's 304 µs: 96 in our code and 71 in the kernel. With the reads and inserts that go with it,
an update is 5.25 round trips with a client and about four calls to owners.

The budgets are argued, from one warm system call or block of AES each. The costs are the shares of one profile with call stacks, scaled to 167 µs.

| Stage | The least for an update | Budget, µs | Cost, µs |
|---|---|--:|--:|
| Send. On loopback this includes the delivery, and waking the client | 5.25 system calls | 21 | 49 |
| Receive | 5.25 system calls | 5 | 10 |
| Wait, nap, and wake the core thread | 3 system calls a turn | 2 | 14 |
| TLS and framing | 10.5 records, about 1.5 KB | 3 | 16 |
| Schedule a session, and fetch its state | 9.5 wake-ups | 3 | 15 |
| Find the plan, bind, evaluate, write rows | 5.25 statements | 5 | 36 |
| Transactions and routing | 4 lookups | 2 | 20 |
| Encode a call and decode its answer | 8 hand-offs between threads | 2 | 7 |
| All | | 43 | 167 |

The changes below take a sixth off our own code, and a tenth off these threads. That is far from the budget.

## How it was measured

The machine had a load average of 60 to 110, and two runs of one build could differ severalfold. So three builds ran at once, each as a cluster of its
own under the same offered load, with 256 connections on each of three gateways. `perf` sampled their sessions' threads for 5 s. The kernel does the same
work for each build, so the figure is **user samples for each 100 kernel samples**. Compare only within a column. In runs 2 to 4 no cluster reached the offered rate.

| Build | Run 1 | Run 2 | Run 3 | Run 4 |
|---|--:|--:|--:|--:|
| 0.1.0 | 116 | | 159 | 137 |
| With the new front end and the safety fixes | 126 | | | 142 |
| 1. A short path in `txn` | 106 | 139 | | |
| 2. And unbuffered TLS, and a lease call evaluated once | | 131 | 147 | |
| The same, prefetching 1.5 KiB of the future's 2.7 | | 129 | | |
| 3. And all state prefetched at once | | | 141 | 118 |

Step 1 gains 16%, step 2 gains 6%, and step 3 gains 4%. Together they measured 17% in run 4, less than their product, so each is good to a few points only.

The front end and the safety fixes had cost 4 to 9% of user time. Some of that may be the build, since all but 0.1.0 were compiled incrementally.
One cause was plain: each acquire formatted the role's identity as text, only to compare it.

## 1. The gateway

Samples in `txn`, B-trees, the map and its watch fell from 29 to 14. These changes went in together, so each comes with its share of the threads' time before.

- **Waiting for an owner (1.8%).** Each call subscribed to the map, to notice a new owner, and each change of the map woke every call. Now a call leaves a
  note in its thread's list. One task reads the notes when the map changes, and wakes only those that it concerns.
- **Finding a tablet (1.3%).** The persistent map's `get_prev` builds a cursor on the heap, and reaching the map wrote to a lock and a count that all threads
  share. Each thread now copies the tablets that it uses into a sorted list. It checks the map's version at each use, so it is never behind a `refresh`.
  Rebuilding a whole table's list at each change was only argued: with 100,000 tablets it would cost more than it saves.
- **Holders (0.9%)** are listed by thread. A slot for each session would need no lock at all, but a deadlock search finds holders by transaction.
- **Trees of one entry (1.4%).** Tables, leases, writes and attached leases are in a map that keeps a lone entry in itself.
- **One key needs no scan.** At READ COMMITTED its read or lock is one request. Anything unusual, such as a lost lease or a page that was cut short,
  goes to the general code. The general `lock` hands single keys to this path, so the simulator runs it too.

Admission and request identities still take one node-wide lock each. Both need one order for the whole node, and each is under 1%.

## 2. TLS

The stream kept a 4 KiB buffer for each connection, which was cold when the kernel copied a request into it, and wrote with `writev`, which passes through the
file layer. rustls's unbuffered interface lets us read onto the stack and call `send`. Samples in TLS and framing fell from 12.1 to 10.1. The gain in the
kernel cannot be seen by this method; `vfs_writev` alone had been 1.7% of the threads.

We had suspected reads that find nothing. `strace` counted 1,022 reads and 1,019 sends for 1,000 statements and a login, and 0.1.0 made as many.

rustls still allocates for each record, and its keys lie in boxes whose addresses we cannot learn to prefetch them. Those two functions take 1.7%.
A record layer of our own would avoid both. We again chose not to own that code.

## 3. First touches

The profile is flat by function, but not by instruction. In most of the top functions, one or two loads had 40 to 80% of the samples, and each was the first touch of
some allocation that belongs to one connection:

| First load from | Share of the threads' time | Now |
|---|--:|---|
| The connection's future, which held the list of what to prefetch | 1.2% | The list is in the task |
| The hash table of prepared statements | 1.0% | A sorted list, prefetched while the request is read |
| The role's name, to compare it with the administrator's | 0.4% | A flag in the session |
| The flag that says whether it waits for a turn | 0.3% | Read only when no turn is free, and prefetched |

A reply's buffer was also taken for the five bytes of BindComplete, and went cold while the statement waited. The writer now owes those bytes until it has more.

Prefetching less of the future made no difference that we could see, so all of it is prefetched.

## Wrong guesses, and what is left

- We expected the allocator and the copying of futures to lead. They are 3% and 2% of these threads, spread over dozens of callers.
- The kernel has 46%, and two thirds of that is `send`. A client that waits for each answer needs one for each statement, whatever we batch.
- A release inside a transaction is still a second saved round. The main job releases after its commit, so it would gain nothing.
- Huge pages would shorten first touches, but [they lengthened the tail](the-tail.md).
- Link-time optimization and `io_uring` were not tried.

Cold state is the cost, so the next large step is to overlap misses across connections: prefetch the next ready session while this one runs. That needs a
scheduler that shows its queue, and Tokio's does not.
