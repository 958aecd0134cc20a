# The log's CPU

## Where it goes

In the log's own benchmark at 50,000 records a second, over half of the samples are in the kernel: sockets, wake-ups and the journal's writes. Copies are 7%, spread over a dozen callers, and no function of ours
has over 1.5%. So what counts is the number of requests and writes, and above all at light load.

## What was tried

The main job at 2,000 updates a second, as in [one-round.md](one-round.md#measurements): three runs of 2 s each. Without these changes' switches it had a p50 of 6.5 to 7.5 ms, on 6.2 to 7.0 cores.

| Change | Result | Kept |
|---|---|---|
| Records, requests and the owner's copy reuse their buffers, and whole records are not coded | With one round, allocations for each record fell from 63–68 to 38–45 at 3,000 a second, and from 6.3–8.0 to 4.3–4.5 at 50,000. Those left are for each request. Not timed alone | In part: requests' buffers (`b4b915c7`) went with the next row |
| A store gathers by the requests that its last write served, 0.25 ms for each after the first | The old rule went by bytes, which whole records made four times as many. It was not timed against that one | No: with `b4b915c7`, a named batch of 20,000 leases was answered with 840 ms of a 1 s term left, against 981 unnamed, and its test failed. We reverted the commit without finding which part did that |
| The same with 1 ms | 5.1 to 5.3 cores, but a p50 of 7.4 to 7.6 ms | No: a few clients that wait for each answer would pay most |
| Direct writes (`a1f0afe4`) | A p50 of 6.4 to 6.5 ms, on 6.0 to 6.3 cores | Later, [below](#the-journals-third-request) |
| Requests of whole records stay under the 16 KiB from which the transport paces them (`e18c0d02`) | None, and no better p99 on overloaded cores | No |

Confirmations already share a packet with any append that leaves for that store in the same turn. Choosing confirmers by that, waking the journal's thread before a turn's writes, and longer spacing of appends were not timed.

An update at light load still costs over 3 ms of CPU, half of it on the core threads. Each save wakes six journals and their core threads twice, so the next step is to write the journal without that hand-off.

## The journal's third request

A profile showed each commit writing the file's inode, as well as its data and a flush. After a write we called `fstat`, to notice a deleted file. Since Linux 6.13, a file whose times
were asked for gets an exact time at its next write, and not the last tick's. So every commit changed the inode, and ext4 without a journal of its own, as on our test machines, then syncs it too.
`statx` can ask for the count of links alone. Other file systems should gain less, and we timed none.

One writer of 4 KiB in a small program, in two runs on a shared machine:

| | A write, µs | Its CPU, µs | Sleeps |
|---|--:|--:|--:|
| As before | 237, 192 | 79, 67 | 3 |
| Only the count of links | 158, 139 | 45, 51 | 2 |
| Direct writes | 211, 223 | 63, 71 | 3 |
| **Both** | 124, 136 | 33, 39 | 2 |

The main job at full size in the 1 Gbit/s lab, on an idle 32-core Zen 3 machine, at 2,000 updates a second. Each row adds to the one above, in three runs of 3 s:

| | p50, ms | Cores of the threads named `worker` |
|---|--:|--:|
| As before | 6.8, 6.8, 6.5 | 1.78, 1.70, 1.76 |
| Only the count of links; frames reuse their memory; spare files stay | 6.5, 6.4, 6.0 | 1.74, 1.78, 1.76 |
| Direct writes | 6.3, 6.2, 6.2 | 1.77, 1.69, 1.65 |
| The journal is woken before a turn's writes, and wakes the core thread once for its answers | 6.0, 6.1, 6.0 | 1.67, 1.69, 1.71 |

**We expected the CPU to halve, and it did not move.** A journal whose writes are quicker makes more of them. Saturated, the first and last rows did 53,900, 49,300 and 41,700 a second against
55,400, 54,900 and 53,900, but the old way always ran first after the load. Alternated each second, the count of links and direct writes gave 1, 3 and 4% more, and took those threads from 37 to 34 µs an update.

**Spare files.** A busy journal had made 382 files in order to use 70, since it deleted four a second whenever it had five spare. The task that did so slept meanwhile, and so could not make one when they
ran out. A surplus now stays for 10 s. That was not timed alone.

## Settings, alternated each second

The same machine and job. A cell is the median of three seconds, in each of three runs.

| At 2,000 a second | p50, ms | `worker` cores | Kept |
|---|--:|--:|---|
| As it is | 5.6, 5.5, 5.4 | 1.69, 1.57, 1.65 | |
| A journal writes every 0.5 ms at most | 5.6, 5.5, 5.3 | 1.59, 1.59, 1.59 | No |
| Every 0.8 ms | 5.8, 6.0, 5.5 | 1.35, 1.34, 1.23 | No: 5% of the nodes' CPU for 5% of the latency |
| Appends are not spaced | 5.4, 5.4, 5.0 | 1.66, 1.66, 1.58 | Only for the second in flight, which we did not time apart |
| They are spaced by 2 ms | 5.9, 5.9, 5.3 | 1.66, 1.66, 1.57 | No |

The core threads took 3.9 to 4.3 cores in every row.

| Saturated | Thousands a second | `worker` cores | Kept |
|---|--:|--:|---|
| As it is | 54.5, 53.1, 61.0 | 1.95, 1.90, 1.82 | |
| A journal writes every 4 ms | 52.3, 52.9, 55.5 | 1.68, 1.55, 1.63 | No |
| Its files are 12 times what it holds, not 3, so that it seldom copies | 56.1, 51.7, 61.3 | 1.63, 1.81, 1.76 | No: about 3 µs an update, for four times the space on a disk that may be full |
| Appends are spaced by 2 ms | 53.5, 53.0, 57.4 | 2.03, 1.60, 1.78 | No |
| Records are always whole, and never paced | 54.4, 53.3, 59.9 | 1.90, 1.83, 1.93 | No |
| Confirmations wait for appends | 53.3, 50.6, 58.7 | 1.87, 1.85, 1.78 | Only past nine nodes |

## Confirmations in the appends' packets

On many machines packets run out first, and an owner seldom has anything else for its stores. So a confirmation may wait for the next append to that store. Both are still separate calls, in one write:
the store answers the first at once, a stalled disk still confirms, and no rule changes. A confirmation still leaves after its requests arrived.

These are counts for one second of the real writer against made-up stores, with a round trip of 0.3 ms and a save of 1.5 (`crates/log/src/writer/tests.rs`). There are as many reads as saves.
3,700 is a node's share of the goal on 200 machines, and 560 its share of 2,000 updates a second on eight.

| A confirmation waits | 3,700 a second: sent alone; with an append; mean time in ms | 560 a second |
|---|--:|--:|
| Never | 7,034; 540; 0.30 | 1,120; 34; 0.30 |
| If an append is already queued | 2,298; 2,238; 0.48 | 1,048; 98; 0.32 |
| **While appends overlap** | 502; 2,408; 0.61 | 1,046; 80; 0.35 |
| While any is in flight | 306; 2,492; 0.61 | 946; 152; 0.42 |

With their answers, confirmations then add 3,400 packets a second in place of 14,600. **It has not been timed on separate machines.** On eight nodes it cost 2 to 5% of the peak and can save nothing, since a busy
turn writes to every peer. So only larger clusters do it. Holding the answer for the append's would save the rest, but every read and renewal would wait for a disk.
