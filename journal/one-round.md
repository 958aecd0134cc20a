# One round of syncs again

## The problem

Since [three old disks hid a write](bugs/three_old_disks.md), a commit took two rounds of syncs: one for its shards, and one to tell six stores that they were all there.
The second was about a third of an update's latency. It could not just go. With one shard a store, a power cut that lets three shards through leaves the same disks as an
acknowledged write and three rollbacks, so a recovery must stop in both cases or lose the write in one.

The way out is to *keep* the record in both, which an unknown outcome allows. That needs one store to be able to rebuild it.

## The options

An exhaustive model of one record on eight stores, each up, restarted, old, wiped or silent, gave these. The figures are the fewest old disks that lose an acknowledged write unnoticed.

| Acknowledge after | Rounds; bytes | Owner dead | Power cut | And two silent | New stops |
|---|---|--:|--:|--:|---|
| Six shards and six synced marks, as before | 2; 1.5 times | 5 | 6 | 4 | |
| Six shards, with marks to follow | 1; 1.5 times | 3 | 3 | 3 | A power cut with one node dead |
| Six shards and six marks in memory | 1 and a message; 1.5 times | 5 | 3 | 3 | The same |
| Eight shards of 4+4 | 1; 2 times | 4 | 5 | 3 | None |
| **Six whole copies** | **1; 6 times** | **5** | **6** | **4** | **None** |

A store gets the record's plain bytes rather than four shards, so the owner codes nothing. It still has a position, to which it later sheds. The model has neither fences nor a
second record, so `lg-sim run --log-alone` came first, with [a planted bug](../docs/simulator.md#planted-bugs) for each trap below.

## The traps

**One copy can bring back a stale write.** A spare that missed a higher token takes what the others refuse. Four shards used to outvote it.

| Option | Verdict |
|---|---|
| Send each store the fences that it missed | Tried in a prototype, where it took the stale write from 10 of 20 runs to none. But every fence then goes to eight stores, a dead store's list needs a bound, and a store that is new to an epoch still lacks the last one's fences |
| Send a store that has missed any only its shard | Argued. Every change of spare would cost two rounds until the next checkpoint |
| **Ask at recovery** | Chosen. It costs a commit nothing |

A record on four stores is kept as before. One on fewer is dropped as before, unless so many stores are silent, lost or restarted that six may have had it. Only then, which takes a power cut or
the like, are the stores asked whether they would have refused it. At first six answers sufficed, but four old disks and two spares then outvoted the two
stores that knew. Now every store that was sealed must answer, unless it is down. The danger is a wrong yes, which would drop an acknowledged write: a later record's token also outranks it. But a higher token or floor
is sent only once the lower is saved, in an append that says so. So a store judges no record that it knows to be saved, journals that word before a floor, and keeps it even from an append that it refuses.
A store with a damaged journal judges nothing. The simulator did not reach a wrong yes in 3,000 seeds with that rule removed, since the word is nearly always in a page of the seal already. A direct test covers it.

**Stores must shed,** or their memory and a takeover's bytes grow fourfold. Shedding at each append would touch every record twice while it is in flight. A store sheds a chunk of 32 KiB once all of it is known to be saved.
The journal sheds only by rewriting, and that entry has the word in it, so no disk ever has a lone shard without it.

**A small record waits for a large one** before it, at which a recovery could end the log. The records that open a log stay coded: they never needed a second round.

**A refusal left a gap.** The simulator found this at once. A store that refused one append took the next, and its answer counted for both. The second round had hidden that, since an ended log sends no marks.

## Letting load choose

The choice must tell a queue of bytes from a wait for a processor, where two rounds are worst.

| Signal | Verdict |
|---|---|
| The transport's budget, or its measure of queueing | Argued. It learns only while bulk flows, and knows nothing of disks |
| A fixed limit on bytes in flight | Argued. What suits 1 Gbit/s is half a second at 10 Mbit/s |
| The time of single requests | Argued. One fast store would hide five slow ones |
| **Bytes in flight over the time to save, by the best of the last quarter second** | Chosen. A processor's wait spares some saves, and a queue none |

The first version learnt a lone save's time by eighths. Under steady load there are only one or two lone saves, so a disk with syncs of 20 ms passed for a queue, and 97% of records were coded.
The first planted bug of never falling back went uncaught too: large frames bypassed the simulated disk's limit.

## Measurements

The main job without joins, with 500,000 shipments, on 8 nodes and an idle 32-core AMD EPYC virtual machine. Each cell has three runs of only 2 s, most just after a restart of the cluster.

| On loopback | Two rounds | One |
|---|---|---|
| 2,000 a second: p50, ms | 12.2 to 12.6 | 6.5 to 7.0 |
| p99, ms | 20 to 22 | 12 to 16 |
| The nodes' cores | 5.8 to 6.4 | 6.2 to 6.5 |
| 35,000 offered, with a backlog from the restart: updates a second | 28,800 to 31,800 | 35,800 to 37,700 |

One round costs more CPU at light load, since the journals write more often. On three overloaded cores, the log alone at 50,000 records a second had a lower median with one round
(11 to 19 ms, against 10 to 26), but a p99 of 43 to 191 ms against 29 to 137. We did not find why.

**Falling back is not shown to gain on a real link.** On links of 20 Mbit/s, saturated, the node's own choice gave 680 to 750 updates a second, and always one round 860 to 1,020. But the first ran straight
after the load, and the runs of always two rounds were cut off by their time limit. It does gain on the simulator's busy disks, where without it a save takes seconds. Time it again, in a changing order.
