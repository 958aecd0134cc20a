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
rule still compressed between separate machines whose processors were the limit. Then the main job showed the other
side: whatever is not compressed crosses the core thread, and updates beside joins got 27% slower.

So we dropped the question, and looked for a format cheap enough to use always (34f0747). Integers are bit-packed. For text,
on the benchmark's manifests in pieces of 48 KB, best of 30 on one core of a busy machine:

| Coder | MB/s | Ratio |
|---|--:|--:|
| LZ4 | 700 | 2.0, and 1.0 on parcel numbers |
| FSST, the library's plain loop | 310 | 2.5, and 2.0 on parcel numbers |
| The library's loop on 4 or 8 stretches at once | 850 to 880 | The same |
| Our loop, without branches, on 4 stretches | 1,170 | The same |
| **On 8** | 1,540 | The same |
| On 8, with escapes in a stream of their own | 1,770 | The same |

The last needs its own decoder too, for 15% more. The join of 10 million shipments now sends 0.88 GB among 16 nodes. With
zstd switching on and off it had sent 1.0 to 1.6 GB.

The loop was still a sixth of the join. Its tables took 300 KB, so we indexed them by one-byte codes, and branched on the rare escape so
that every step writes one byte. Medians of 60 on a busy machine, against 710 to 750 MB/s for the loop before:

| Stretches at once | 5 | **6** | 8 | 10 | 8, putting escapes in afterwards |
|---|--:|--:|--:|--:|--:|
| MB/s on manifests | 890 | **1,060** | 940 | 900 | 510 |

## Stretches of keys

From here on, figures are for 10 million shipments on 32 cores. Beside 25,000 updates a second the join gets only the cores that are left,
so its processor time sets its speed. After FSST its profile was copies, page faults, piles and cache misses, all from scattering rows
that had come in key order.

| Option | Verdict |
|---|---|
| Send the built side to where the probing rows are stored | Argued. It would move a quarter of the bytes, but only for a join on a leading key, and the main job would no longer be a 2 to 5 GB shuffle |
| Store text in FSST and pass the codes through | Argued. Segments would stop being Parquet |
| Pass the stored LZ4 pages through | Argued. More bytes would cross the core thread, which is the main job's limit |
| **Give neighbouring keys the same worker** | Chosen (0b47589). The same bytes move, but a frame is a slice of the scan's batch, encoded while it is in the cache |

The danger is keys that crowd into a few stretches, so the sample sets their length. It first allowed only 256 keys, because a sample comes
from 16 parts and makes a leading key look crowded, and the profile hardly moved. A nearly unique leading key is now judged by its count.
With stretches of 4,096 and the new loop, alternating runs gave 7.8 and 8.3 processor-seconds on query threads against 11.1 and 11.8, and
0.35 to 0.38 s against 0.47 to 0.54. We did not time the two apart.

We expected TPC-H to gain too, from stretches, from hashing a batch's repeated group keys once, and from join filters without repeats. At
scale 3 it did not: 19.6 and 20.0 processor-seconds against 19.3 and 22.2. Query 1 gained at least 12%. The profile is flat: a quarter
decoding pages, and 30% the kernel and the core threads, for 4,096 small frames a shuffle.

On links of 250 Mbit/s the 5 GB join takes 1.38 times its wire time. With piles it had taken 1.47 times, but on 8 cores of another machine; a run
of both on one machine was spoilt by other load. We had expected uneven placement to be the cause, but the links' counters show them evenly used and
only 82% full (68% at 1 Gbit/s). Whether the transport's budget or a producer waiting on one stream holds them back is not known.

## Scans beside updates

A scan of 0.08 s took 0.45 s beside 20,000 updates a second, on under 3 processor-seconds. We suspected the hot rows, but the newest 2% alone
took a tenth as long as the rest. Every part asks its owner for newer rows, through two busy core threads. A worker now opens up to eight
parts ahead while one waits, which gave 0.37 s, in one run each. That is far less than we hoped. The rest is a wait for cores ([joins-beside-updates.md](joins-beside-updates.md)).

## Join filters

At first each worker sent a Bloom filter of its own keys, sized as it liked, and a scan picked the filter by the hash that
picks the worker. Testing rows against those was 10% of a profile of eight TPC-H queries. Now workers send the keys themselves,
bit-packed, and each node builds one filter. For close integers that is a bitmap, which a scan in key order reads in order.
At scale 2 on a busy machine, the workers' processor time for query 3 fell from 976 to 583 ms, and for query 21 from 1,668 to
1,036. Those runs also had cheaper date comparisons.

## Admission

Taking memory on several nodes at once can deadlock, and taking it in order costs a round trip for each node. So a query
asks all at once without waiting. Only if one refuses does it give everything back and queue at each in order.
32 joins at once took 86 s, against 32 times 2.4 s, or 77 s, one after another.

Every query used to get 16 MiB besides what it reserved, and scans' buffers were not counted. With 32 joins of 130 MB each, a
node with a limit of 1,024 MiB grew to 1,526. Now only a query that expects to fit in 16 MiB goes free.

## Hot keys

The optimiser finds hot keys in its sample, and leaves their probing rows in place. Our first test of that measured
nothing: the skewed side was the smaller, so it was built, and the hot key fell on one worker (0.52 s against 0.40 s with
even keys). A side with hot keys is now built only if it is 8 times smaller, and the two take 0.32 s and 0.30 s.

## Cache misses in the join

`Probe::next` is 6% of the profile, all cache misses. An extra pass to fetch each chain's first link ahead of the walk gave
2.6 s against 2.3 to 2.4 s without it, so we dropped it. What did help was not to hash at all. Scans deliver
close keys together, so a table of dense integers keeps them in order among its buckets, and both passes walk memory.
`Probe::next` fell from 1.1 to 0.55 processor-seconds.

## A stream that never arrived

A small stream counted as sent once it was queued. If the connection then broke before its opening got through, the sender had finished, the receiver
had never heard of it, and the query waited for ever. The [outside check](outside-check.md) found it under a partial partition, where the gateway can still reach
both. The receiver now ends its own side of the stream as a receipt, and a sender that gets an error there fails the query. Of 177 queries
across three such cuts, 150 were then answered and 27 failed with `58000`; before, 42 hung in the first cut alone.

## The budget is not what leaves 1 Gbit/s links idle

The main job's join, with 0.93 GB on the wire, took 1.62 to 1.67 times what full links would need, after a first run to warm up. With a fixed budget of 1 MB it was 1.54 to
1.56, with none 1.60 to 1.62, and with no credits 1.61 to 1.62. So the time goes in the query's own phases.
