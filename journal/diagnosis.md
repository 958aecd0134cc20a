# Diagnosis that the main job does not pay for

**The problem.** An operator could not tell which session held a row. `leasegrid.leases` gave a transaction's node and no more, and failed
beside a writer of 250,000 rows, which is when it is wanted. Nothing said which statements were costly. The answer had to add no allocation, lock,
hash of text or shared written line to a cached statement, and next to no bytes to a request.

Only the chosen designs were built. The others lost on paper.

## Whose lease it is

| Option | Outcome |
|---|---|
| Send the pid with each request | Up to 5 bytes in every request. It must be logged to outlast a takeover, and is wrong once an explicit lease is detached |
| Copy a session's leases into its activity when it goes idle | Free, but blind during a long statement |
| **Ask the gateway afterwards** | No bytes. An id already names the node that issued it |

A transaction notes its pid under a lock that it takes anyway. A session's first explicit lease is two plain stores, and only further ones take a lock.
The price is that a holder which ends between the two questions shows without a pid.

## Who blocks whom

Owners list one claim for each holder and each waiter, so the answer does not grow with a transaction's rows. A function cannot wait for the network, so the binder notes
that a statement names locks or sizes, and the session asks before it runs. All calls in one statement then agree, and a call for each of 20,000 sessions asks once.
The same holds for sizes, for which the leader's reports would be cheaper; but those lag behind an insert, and say 0 during a takeover.

PostgreSQL lists every waiter that is ahead, which for 3,000 at one hot key is 4.5 million pairs. We list the holders and the one just ahead.

With one holder of 250,000 keys and 500 waiters, half of them for ranges, `pg_locks` took 20 to 27 ms, `leasegrid.waits` 34 ms, and `pg_blocking_pids` for
all sessions 37 ms. Just after an owner was frozen, `pg_locks` took 0.7 s. That is one run of eight `quick` nodes on a busy machine.

An index build leaves the line for half of each second, so at first it was missing from 9 of 22 looks. Its session now notes the table, and each survey asks all nodes for such notes
while it asks the owners. With 600 sessions, the usual join on `= ANY (pg_blocking_pids(..))` took 437 ms, since it tries all pairs. The manual shows one with `unnest`, which took 47 ms. Each is one run on a busy machine.

## Counting statements

| Option | Outcome |
|---|---|
| A map by text, or by its hash | A lock and a search for each statement |
| Atomic additions in a tally that the plan points to | The sessions' two threads would pass one line back and forth |
| Evict only tallies that no plan has | Prepared statements would decide the bound |
| **Counters for each thread in that tally, and an era that voids them** | Plain loads and stores. A plan whose tally was forgotten lists it again at its next run |

If another plan has listed that shape meanwhile, the older one takes a lock at each run until it is planned again.

Instructions of the sessions' thread, from callgrind on a gateway that owns no tablet, under `pgbench -M prepared` with one client. Each is two runs of 2,000 transactions.
The profile is `quick`, which inlines little; a release build was not counted.

| | `BEGIN; COMMIT` | With a locking read and an update between |
|---|---|---|
| Before | 68,723; 68,774 | 190,361; 190,388 |
| Counters as an array, read and written by iterators | 70,518; 70,578 | 193,882; 193,936 |
| **As named fields** | 69,576; 69,595 | 191,972; 192,200 |

That is about 430 for a statement, or 0.9% of that thread's part in an update. About 100 of them read the clock at its end. The test of allocations kept its limits.

Under valgrind 3.19 and 3.27 a node crashed in `rustix`, which gets the address of a vDSO from the kernel that valgrind has unmapped. In the counted
copies, `check_elf_base` was patched to find none.

## Alert rules

conda-forge's `prometheus` has no `promtool`, so the tests unpack Debian's. The rules on latency compare one bucket with the count, since a quantile would be interpolated.
Their thresholds are judgement, and have met only made-up series.
