# What separate machines broke

These were the first runs of the main job on more than eight machines: 12, 50 and 200 virtual ones of four cores, joined by tunnels
in user space. We expected each node's core thread to be the limit, as on one machine. It was never much over half busy. Each figure is
of one run, builds changed between them, and some machines lost a core to other tenants.

## A budget that starved itself

On 12 machines, 15,000 updates a second beside three joins fell to 4,900, and healthy holders lost 2,300 leases, with a third of the
cores idle. Moves took up to 2.6 s. The links' own figures showed budgets of about 25 kB, and 189 kB waiting 108 ms on a commit lane.

The tunnels' delay varies by 2 to 4 ms under load, whatever is sent. The lab has no such noise. The budget took it for its own queue and
shrank, and a cold row's block or a move's log then held up every grant behind it.

| Option | Verdict |
|---|---|
| Keep a floor of a quarter of the best rate seen | Argued: twenty nodes behind one link would queue without bound |
| Measure the noise while sending nothing | Argued: neighbours' bulk would pass for noise, and all would ratchet up |
| **Bear up to 8 ms more, the further the rate is under the best seen** | Chosen. A full link has no such slack, and the harm is bounded |

Budgets then stayed near 200 kB, but **that alone did not help**: straight after a restart, with cold caches, the cluster did worse.
With large replies also out of the grants' way, it did 20,000 a second and lost no lease.

The bound was also too loose. Nodes behind one full link *all* get under their best rate, so all took the 8 ms, and the lab's 200 nodes
on 200 Mbit/s links went from a renewal p99 of 87 ms to 324. A machine's nodes now divide it, which gave 110.

## A balancer that chased the hot range

On 50 machines renewal p99 was 201 ms at 40,000 a second. The tablets with the long leases moved two or three times a second, for 50
to 200 ms each, and a holder of 100 keys waits for the slowest. They were the small change with which the balancer evened out nodes that the
hot range had only passed over. Small tablets now wait 30 s. At 30,000 a second, and with other changes, p99 was then 144 ms.

It also ignored any tablet under a thousandth of a gap. With tiny tablets, 7,900 of them stayed on a few of 200 nodes.

## One owner cutting for 200

At 100,000 a second, 200 nodes did 28,000, and one node had 38,000 requests a second. A later run collapsed at 50,000. The hot range
needs 40 new tablets a second, and the owner of the last tablet cut them 16 at a time. Once the highest key caught up with it, it had all the
load and could not cut at all. We had put its capacity at 80 a second, from the leader's round alone.

Now the keys ahead are dealt out in blocks, and each block's owner cuts it. The same cluster did 100,000, and 114,000 at most.
Load that arrives all at once on one large tablet still takes 10 to 20 s to spread.

## Packets

What is left is the number of packets. A machine's tunnel slows down near 20,000 a second each way, and costs twice the CPU of the node.

| Nodes | Packets that nodes send for an update, at their peak |
|--:|--:|
| 12 | 11 |
| 50 | 19 |
| 200 | 32 |

An owner's messages to its stores batch whatever the size, since it has seven. Those from a gateway to an owner do not: at 200 nodes
each connection carries about ten requests a second, and TCP acknowledges most of them in a packet of its own. We tried two ways to
gather them, as patches that were never committed.

| 200 nodes, no joins | p50 at 30,000 | Packets a node then | Peak |
|---|--:|--:|--:|
| As it is | 29 ms | 7,200 | 113,900 |
| Each thread naps 1.5 ms a turn | 45 ms | 7,700 | The run was cut short |
| That, and requests relayed through a 15 by 15 grid | 54 ms | 7,800 | 115,700 |

Neither saves a packet. The generators' own tunnels were near that rate too, so the peak may be partly theirs. Not tried: delaying
acknowledgements for longer than 8 ms, which would slow recovery from a loss; and clients that go straight to the owner, which
`leasegrid.tablets` allows but the main job does not.

Those packets queue below the lanes, so past its peak a cluster delays renewals too. Admission counts requests for each owner, and 200
gateways with 128 places each never reach that limit. It would have to follow the delay instead.
