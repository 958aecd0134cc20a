# Removing a node only when nothing depends on it

Release 0.1.0 removed a node whenever it was told to, or after an hour, and then refused it for ever. With 64 nodes and three
holders of one segment switched off for longer than the timer, a table became unreadable with every disk intact. Three `remove`
commands on ten healthy nodes did the same in seconds. A third case: four of twelve were down for long, which rightly counted as
an outage, and as they came back a second apart, the last two were removed the moment that only two were missing.

The root is that "removed" meant two things: *stop waiting for it*, which an operator may say at any time, and *its disk is of no
more use*, which only the cluster can know.

## Options

Only the last was built; the others were argued.

| Option | Why not, or why |
|---|---|
| Refuse a removal that would leave a segment with fewer than four shards | A check at one moment. Two commands, a flush or a failure just after it get past. It also lets two removals spend all the redundancy of data whose disks were fine |
| Remove at once as before, and let a removed node back in | Right only if nobody acts on the word "removed". Operators wipe such disks |
| Ask the leaving node whether its store is empty | The simplest proof, as sweeps already know about running jobs. But a dead node cannot answer, and that is the case that matters |
| Have owners refuse a manifest that adds a shard on a leaving node | Sound, but it throws away finished compactions, and fails a `COPY` whenever someone removes a node |
| **An intent, and a proof by the leader** | The map records only the wish. `Lost` takes over "stop waiting", and `Removed` comes when nothing names the node |

We kept the second option as well, narrowly: a removed node that starts again is let in if some tablet names it. That rescues
clusters that 0.1.0 has already harmed, and makes the first step of `accept-loss` reversible. Letting every removed node in for a
second would have been less code, but a supervisor's restarts would then show it flickering in `status`.

## What the proof had to cover

- **Shards that no manifest names yet.** A compaction writes for minutes before its owner reports anything, and a bulk load is
  written by a gateway that owns nothing. Each job now lists the stores that it has sent to. Our first idea was to compare the map
  at the job's start with the present one, which misses a node that came up and went down again in between.
- **Order.** A load can move from the gateway's list to the owner's manifest between two answers of one census, and be in neither.
  So writers are cleared in one census and tablets in a later one, from reports made after they were asked for.
- **Owners that cannot say.** A tablet that was opening reported an empty list of stores, and a silent owner counted as naming
  nobody. So 0.1.0 could also call a node "drained" too early. The list is now optional, and `drain` uses the same proof.
- **Churn.** A large cluster always has some tablet splitting, so no one census hears from all. Answers add up by key range.
- **Logs** need none of this. The map says where they are, so the delta that removes the node checks them.

A gateway that was itself taken for dead is excused from the first step, or one paused process would block every removal. Owners
therefore refuse its loads ([below](#after-the-proof)).

The price is that `remove` takes as long as the rebuild, and that one tablet which cannot open blocks every removal, since nobody
knows its manifest.

## After the proof

Each tablet is asked once. That is sound only if nothing can add the node to a tablet afterwards, and 0.3.0 had two such ways:
[a late load](bugs/removal_misses_late_load.md) and [an expired snapshot](bugs/node_removed_with_shards.md). So we went through all of them.

| Way | What stops it |
|---|---|
| Flush, compaction, repair, spreading, freezing a snapshot, giving up a loss | All choose stores in `Segments::place`, which passes over the node and lists its choices. The proof's first step waits for those lists |
| Such a job on a node that was down | It ends with its epoch. **New:** a node that keeps its tablets, since no other was up to take them, is no longer excused |
| `COPY`, `CREATE TABLE AS`, an index build, an `ALTER` that copies, a restore | All reach segments through `Adopt`, or else through the log. **New:** owners refuse any store that takes no shards |
| A table that is created during the proof | It starts empty, so only the rows above apply |
| Split, merge, move | They pass on only segments that were reported. Answers are kept by key range |
| A successor replays an older manifest | Replaced manifests are reported until the next is saved |
| A successor replays a snapshot | **New:** expired ones are reported until their end is saved, and a full disk no longer thaws one that is already written |
| A second recovery finds less than the first | **New:** a tablet reports no stores until the map names its log |
| Logs | Checked in the delta that removes the node |
| A short spell with fewer than six others, between two looks at the map | We suspected a gap here, and there is none: the planner renews the node's entry in that very delta, which voids the proof |

A refused load has to go on, or each removal would fail a `COPY`. These options were argued, and the last was built:

| Option | Why not, or why |
|---|---|
| Start the proof again when the writer returns | Its `Adopt` can arrive first |
| Write the batch again | Its rows must stay in memory until they are adopted. New segment ids also defeat the guard against late copies: the refused request could arrive again, be accepted, and bring back rows that an index build has removed |
| **Move only the refused shards** | It is the ordinary repair, sends a sixth of the bytes for each node, and keeps the ids. If three of a segment's stores are gone by then, the statement gets `40001` |

The simulator had no loads. Adding them did not find the planted bug at once:

| Faults beside the loads | Seeds that found it |
|---|--:|
| Half of all removals also stop a loader | 0 of 500 |
| And no other fault strikes meanwhile, and loaded tables are no longer dropped | 0 of 600 |
| A fault of its own, which stops the loader first and removes afterwards | 0 of 700 |
| And stops of up to 8.5 s, since other tablets name the node for 5 s after their repair | 0 of 401 |
| And only a loader that has just written to that node | 3 of 800 |

Logging each adoption showed what was missing: the stopped loader seldom had a batch under way.

## Why the simulator missed the first bugs

It removed only its two "victims", counted a removal as one of the two losses that the promises allow, and had the timer set to an
hour, with a comment explaining why. So it had the product's mistake built into its model. No fault lasted longer than 8 s.

It now removes any node, by command and by a timer of 0.1 or 2 s, keeps up to five nodes away for up to 20 s, and wipes a disk in the
turn in which the map says `removed`. Waiting for three such losses to meet in one segment would be slow, so a checker also
demands that nothing names a removed node. Its first 1,000 seeds found that the map's list of voters, which follows Raft's by up to a
quarter of a second, could still have the node.

Seed 16588 later removed all five voters within half a second, and none ever left. A leader that was draining did nothing but look
for a voter that was up to hand over to, and only a leader that was up replaced voters. Three draining voters and two dead ones
stuck in the same way. Now a leader with no heir replaces the other voters first, and then hands over to a new one, which replaces
it. We argued against two other ways: refusing the last voter's removal misses the voters that die, and a leader that votes itself
out in the same change leaves the cluster without one until an election.
