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
| Direct writes (`a1f0afe4`) | A p50 of 6.4 to 6.5 ms, on 6.0 to 6.3 cores | Not yet: the gain is small, and it has had no fault tests |
| Requests of whole records stay under the 16 KiB from which the transport paces them (`e18c0d02`) | None, and no better p99 on overloaded cores | No |

Confirmations already share a packet with any append that leaves for that store in the same turn. Choosing confirmers by that, waking the journal's thread before a turn's writes, and longer spacing of appends were not timed.

An update at light load still costs over 3 ms of CPU, half of it on the core threads. Each save wakes six journals and their core threads twice, so the next step is to write the journal without that hand-off.
