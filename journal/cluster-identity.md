# A cluster's own identity

Secrets outlive clusters: after a disaster, people found a new one with the same files. One shelved disk of the earlier cluster had
seen more elections, so its log won the next cold start. The other seven nodes took its map, found their own segments in no table,
and deleted them.

The options were argued; the faults under "What went wrong" were seen.

| Where the id lives | Why not, or why |
|---|---|
| In the secrets or the configuration | It is copied along with them, which is the very case |
| In the poll of a cold start | Protects the election, and leaves a foreign node free to answer for shards, relay and spread maps |
| **On each disk, and in the transport's greeting** | One check covers every message. The first leader draws it, so founding and upgrading are the same step |

## Disks without one

An empty disk must join, so a node without an id may talk to anyone. It takes an id as late as it can: from a leader, or when a cold
start has all its voters. Taking the first id heard would tie a wiped node to a stranger that merely started sooner.

Release 0.1.0 wrote no id, and the upgrade must not be the one moment at which an old disk can win. Trusting the majority, or giving
all such clusters one fixed id, would leave that hole open for as long as such disks lie on shelves. But they are full of random
numbers: a store lists its last 256 boots, the map has each node's latest, and segment files are named by table. Two disks that share
one are of the same cluster. The same rule takes back a disk that has lost the id's file. The file holds 16 copies, since damage that
reaches it may also have emptied the list of boots.

## One old disk among empty ones

That looks exactly like a cluster that has lost seven disks, and 0.1.0 resumed it. It also resumed, silently, after three voters were
wiped, though the map may then lack a committed table, whose segments the stores would delete. Now more than two voters without a log
stop a cold start until `accept-loss`. That costs an outage where there used to be a lucky recovery.

A stranger in a voter's place counts as a lost disk, so that one wrong disk does not stop a cold start. Three strangers would reason
the same way about two of ours and elect a leader, so only the side with most of the listed nodes may.

## What went wrong

- We thought the greeting was enough. In the test of an upgrade beside a foreign disk that had an id, our nodes had none yet, so they
  relayed its request to join, and our leader admitted a node that it could not reach. Requests now carry the id.
- In the same test, our nodes waited for ever: the rule that an empty node follows most of its peers saw one stranger against one
  leader. A disk whose marks the leader has recognised needs no such count.
- The simulator had never had a second cluster. With one, 14 of the first 1,000 seeds changed the foreign disk's segments: the map still
  showed that node as up, and a flush put a shard there. At its next start that table's id would have made the disk ours. A store now
  takes no shard before it has a map.
- A test that replaced two voters' disks just after a founding once waited for an operator: a third voter had joined, and had not yet been sent
  the log. `up` and `status` had both ignored that. Now `status` is not healthy until each voter has caught up, and one with no log is not ready.
- A history check compared a refused disk's bytes, and found its journal changed: a store recorded each run as it started. That is more than
  untidy. It keeps the last 256, so a supervisor that went on restarting the node would push out the runs that the disk's own logs name, and
  they would count as lost. A store now only reads until a leader has named the disk's cluster. That puts a round trip and an fsync before each join.
- Seed 33048 had a cluster refuse its own disk for ever. We had thought 16 copies ample, but one flip spoils a copy, nothing mended the file, and
  repeated damage reached them all. The marks failed for the same cause: a store with a damaged journal disowns its earlier runs, and the
  young disk had no segment. Now the copies also vote bit by bit, a join mends the file, disowned runs still count as marks, and so do the ids
  of the tablets in the journal, which 0.1.0 also drew at random. Taking any disk with a damaged id for ours was only argued: a stranger's rots
  too. So a disk on which the id and every mark are destroyed is still refused, as nothing tells it from a stranger's.
