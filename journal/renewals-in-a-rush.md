# Renewals in a rush of waiters

When 10,000 leases expired together, other holders' renewals had a p99 of up to 1.2 s on four cores, against a promise
of 200 ms. An earlier try had paced the woken sessions (`1cfc7b6`), seen no gain, and been removed.

## Finding it

We stamped each renewal at the client, the gateway and the owner. Every core thread also timed one pass over its
run queue, and read its CPU time and its wait for a core. The stamps were never committed. They showed three causes.

1. **Every tablet changed its group at the worst moment.** Control regrouped 2 s after a node was down. That is 2.6 s
   into a pause, and a 3 s lease last renewed half a second before it runs out just then. A regroup holds requests for a
   handover, a commit in Raft, a recovery, a new log and another commit. Among the waiters, opening a log of 4 KB took
   175 to 300 ms, and the slowest renewals spent 1.1 s between gateway and owner. With eight nodes the new group was
   only the old one without its absent member.
2. **Each hop queued behind the woken sessions.** A pass took 30 to 80 ms, and a renewal needs about a dozen of them.
3. **The owner had no bound on one pass.** It ran at most 1,024 steps for each event, but every request that it read was
   an event. Its passes took up to 69 ms once the gateways' were short.

The load generator was not a cause: the holders have a thread of their own, and the last hop took 0 to 3 ms.

## What each change gave

`leasegrid lab run paused-holder`, eight nodes and the clients on four cores of a busy machine. Each figure is one run, so only
large differences count. Left out are a run under a profiler, in which the nodes got about one core and p99 was 1.6 s,
and one with 8 sessions a pass, at 305 ms.

| | Renewal p99, ms | Slowest grant, ms |
|---|--:|--:|
| Before | 631, 663 | 1,011, 1,035 |
| 32 sessions a pass, renewals first | 762, 429 | 2,565, 1,088 |
| No regroup for 10 s | 174, 275 | 1,057, 1,398 |
| Both | 71, 117 | 769, 703 |
| Both, on a later build with other changes to the hot path | 553 | 1,192 |
| That build, with 128 steps of a tablet a pass, renewals first | 69, 133 | 454, 559 |

The second row is why the earlier try failed: it cured the smaller cause, and the larger hid the gain.

On a quiet machine at `08ecd2e`, which also had other work on the hot path, p99 was 51 to 83 ms on four cores, 19 to 27
on eight and 9 on 32. Grants met their 250 ms on eight cores and more. On four they took 363 to 736 ms: every core is busy
for the whole rush, since each waiter goes straight on to prepare, write and release.

## What remains

- A split or a planned move still holds that tablet's renewals. One split of a tablet with 10,000 leases took 150 ms.
- A connection's first renewal is read in its turn, since nothing marks it yet.
- Ten seconds is a judgement. It outlasts default leases and most restarts. The price is that a group goes that long with
  one spare instead of two. A group with none is still replaced at once.
- Other designs were argued and not built. A second runtime for renewals would need the transport, the store and the
  lock table to be shared between threads. Answering renewals during a move would need the old owner's word after its
  log is sealed, which is just what it must not have.
