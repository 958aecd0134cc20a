# Where a join's time goes beside updates

The main job's join took three times as long beside updates, and a plain scan 2.5 times. We suspected the scan: newer rows are laid over
the files, and each part waits for a busy owner. **That was wrong, and the scan was left as it is.** The join does little more work.
It waits for a core, and before `0df96d6` also for the bulk budget.

All runs had 8 nodes on 32 cores, 64 workers and 20,000 updates a second. Other programs used up to a third of the machine, and that
varied. So trust the processor times more than the elapsed ones. The build after `0df96d6` also had other changes to the update path,
and the tables of the runs alone had been updated earlier. No setting below was tried for its effect on the updates' latency.

## Running or waiting

A million shipments on loopback, five runs of each query. *Ran* and *queued* are from `schedstat`, summed over all query threads.
Queued means ready, but without a core. All are in ms for one query, alone and then beside updates.

| Query | Elapsed, median | Ran | Queued |
|---|--:|--:|--:|
| The main job's join | 116, 1,125 | 1,677, 2,109 | 2,086, 20,300 |
| A search of every manifest | 48, 315 | 464, 606 | 234, 3,436 |
| A count of the shipments | 16, 158 | 50, 161 | 23, 1,261 |
| A search of the events, **which nobody writes** | 16, 59 | 128, 129 | 26, 294 |
| A join of the events with themselves | 57, 467 | 784, 869 | 461, 5,105 |

Tables with no newer rows slow down nearly as much. Newer rows and colder caches together add a quarter to the join's work. In a profile,
merging keys and converting unflushed rows were about 1% each, and the owners' copying and encoding of those rows about 3%. Coding text for the wire
was 11%, and the query's own `strpos` 7%. Only a bare count pays much for newer rows, since it must then decode keys.

## The threads' class

We changed the running threads from outside, with seats off. Each cell lists joins, in ms.

| Class | Loopback, 1 million, machine crowded | 1 Gbit/s, 2 million, alternated | The same after `0df96d6` |
|---|---|---|---|
| Idle, as shipped | 4,856, 4,354, 3,359, 709 | 895, 1,061, 1,171; 1,307, 889, 818 | 872, 643, 652, 760 |
| Idle, each thread pinned to a core | 765, 2,598, 5,630, 3,052 | | |
| Batch, nice 19 | 511, 401, 413, 506 | | |
| Batch, nice 10 | 418, 419, 291, 433 | 1,006, 805, 927; 882, 944, 899 | 656, 689, 621 |
| Batch, nice 0 | 313, 331, 350, 367 | | |
| No updates | 225, 222, 208, 194 | 383, 341, 352 | 369, 340, 299 |

The idle class costs about a tenth in the lab, but it makes the long tails. In one join, six nodes had finished while the other two
kept their threads queued for 300 ms, with six cores idle. On a crowded machine it cost up to ten times.

Three to eight cores stayed idle in every class, even while thirty threads were queued. Our guess is that the idle time comes in pieces
too short for the kernel to move a thread into. We did not test that.

## The links

We read each node's interface counters and threads every 50 to 70 ms through one join, and `leasegrid.links` every 100 ms through three.

| | Sent in the middle of a join, MB/s a node | Query threads queued, all nodes | Held back by |
|---|--:|--:|---|
| Alone | 100 to 115 | 0 to 6 | The link |
| Beside updates, before `0df96d6`, at nice 10 | 42 to 50 | 0 to 12 | The transport |
| Beside updates, after it, in the idle class | 38 to 67 | 12 to 43 | Cores |

About 10 MB/s of the last two rows are the updates' own. In the last, the join gets five or six cores from start to end, and needs about four
processor-seconds. The budget is then 220 kB, against 400 alone, but most of the time under two thirds of the links have anything waiting for it.

## What is left, all argued and none built

| Option | Expected |
|---|---|
| Have owners send only the wanted columns of their newer rows; hide rows without copying the others | About 3% of the join's work each |
| Longer queues for consumers, or the build side first | Little while cores are the limit. At a million rows a worker's whole share already fits its queue, and the loss is the largest there |
| Leave the idle class | A tenth, and the tails. Queries would take cores from updates; [threads.md](threads.md) has a trial in which joins gained nothing |
| Join on a table's primary key where its files are, and send only the other side | The largest: shipments are 72 of 92 MB on the wire, and coding and decoding text is 14% of the work. But the main job would no longer measure a shuffle of both sides |
