# Partial partitions

With one node of eight cut off from three, clients of the other seven stalled 70% of the time, for as long as the cut lasted. The goal
was to settle in 5 s, whichever node is cut off from however many.

[Earlier](failure-detection.md#partial-partitions) we had three partial remedies: a verdict on a node that only the leader reaches,
eviction of a stalled owner's tablets, and a gateway's own detour. As we read it, they fed each other. A convicted node rejoined as soon as
its witnesses answered, the balancer gave it tablets, and it could not save them. A leader that was the one cut off convicted the healthy.

## Options

| Option | One from three | Three from three, or any cut among six nodes | Queries, and the cut node's clients | |
|---|---|---|---|---|
| Keep the cut node down until it reaches everyone | Works, once the leader has resigned | Fewer than six are left, so no writes | Fail on that node | Argued |
| Place groups and workers by a map of who reaches whom | Works | No group exists | Every layer must learn the map | Argued |
| **Relay the connection through a third node** | Works | Works | Work | Built |

We had rejected the last because it "would hide cuts from the witnesses". That is its merit: a hidden cut needs no verdict. The gateway's
own detours became dead code, and went.

## How it came to be as it is

- **The relay carries the connection's bytes,** not its messages. So order, lanes, credits and the cluster check hold from end to end, and
  the relay has no state but two streams. These ride the lease lane unpaced: paced twice, the inner bytes would hold the budget that the outer ones wait for.
- **Both legs are direct.** If a relay could look for a detour itself, one silent machine would have every node dialling it for ever. A relay
  with no connection to the target first tries a bare TCP dial, which starts no search.
- **Only an unanswered TCP dial starts a search,** not a slow handshake. Otherwise a cold start or a 300 ms path would make detours, end them, and make them again.
- **It waits for the 2 s after which a connection breaks.** Leaving at 0.4 s would make most cuts invisible even to witnesses. But on an older kernel
  two lost packets in a row are 0.6 s of silence, and a break fails the queries on that connection. Argued only.

## What the simulator found

`--ordeal partial-partition` draws the cut from the seed.

- With detours alone every seed settled, but five of twelve first convicted one to four healthy nodes, which were back at 2.3 s.
  A leader that is cut off from a node is also one of its witnesses, and its own probe is no second opinion.
- So the leader also probes through the node's other witnesses. That failed the very case we began with: a leader cut off from nodes 6, 7 and 8 cannot ask
  7 and 8 about 6. It now asks the voters too, of which it reaches a majority.
- Our first check gave every request 0.5 s, and 10 of 60 seeds failed it. Those that we opened were snapshots of twelve tablets, read page by page at
  3 ms a hop. They now get 5 s, and writes still 0.5.

In the lab, with the leader or another node cut off from three, no client stalled from 10 s to 50 s, and no node was declared down.
