# The exchange: streams, compression and memory

Figures are for the main job's join with 9 million shipments (2.3 GB among 64 workers, 8 nodes on one 8-core virtual
machine) unless they say otherwise.

## One stream for each pair of nodes

A stream for each pair of workers would be 4,096 for one shuffle, each with its own minimum credit. We use one for each
pair of nodes, and tag each frame with its worker. The cost is that one slow worker holds up its node's stream. That
cannot deadlock, by the argument in `exchange/mod.rs`. This was argued, not measured.

Short shuffles still sent 4,096 tiny messages, and a profile of TPC-H at scale 1 showed the transport's thread taking
37% of all processor time. Small frames now share a message, and a query gets a worker for each 400,000 rows instead of
each 50,000. We made both changes at once on an overloaded machine, so we have no clean figure for either.

## When to compress

zstd makes this shuffle three times smaller, which is the whole gain on a slow link and pure cost on a fast one.

| Rule | Result on loopback |
|---|---|
| Compress when a stream has unsent data waiting (cc18524) | Nearly always on: the data was waiting for the transport's thread. zstd led the profile |
| The same, unless the node has lately sent 300 MB/s (8bc5f3a) | Still on. Eight nodes on eight cores never reach that rate. 3.1 to 3.5 s, 23 processor-seconds |
| The same, and never within one machine | Off. 2.1 to 2.5 s, 17 processor-seconds |

Our wrong guess, twice, was that a node can tell a full link from a full processor by watching its own queue. The last
rule still compresses between separate machines whose processors are the limit. With 100 Mbit/s links it sends 161 MB of 529.

## Join filters without a merge

The usual design merges every worker's Bloom filter, so all must agree on its size before any has seen its keys. Here each
worker sizes its own, and a scan picks the filter by the same hash that picks the worker. In TPC-H query 9 at scale 1, the
scan of `lineitem` passes on 350,019 of 6 million rows, of which 319,404 match.

## Admission

Taking memory on several nodes at once can deadlock, and taking it in order costs a round trip for each node. So a query
asks all at once without waiting. Only if one refuses does it give everything back and queue at each in order.
32 joins at once took 86 s, against 32 times 2.4 s, or 77 s, one after another.

## Hot keys

The optimiser finds hot keys in its sample, and leaves their probing rows in place. Our first test of that measured
nothing: the skewed side was the smaller, so it was built, and the hot key fell on one worker (0.52 s against 0.40 s with
even keys). A side with hot keys is now built only if it is 8 times smaller, and the two take 0.32 s and 0.30 s.

## What did not help

`Probe::next` is 6% of the profile, all cache misses. An extra pass to fetch each chain's first link ahead of the walk gave
2.6 s against 2.3 to 2.4 s without it, so we dropped it.
