# A lost zone's verdict

## The problem

On 50 machines whose hosts withheld a tenth of their time, writes waited 3.9 to 7.8 s for a lost zone, where 2 s are promised. The lab's nodes run on time, and took 0.4 to 1.2 s.

A node that stalls earns an [allowance](slow-or-dead.md) of up to 3 s, from witnesses and in elections. A zone's last verdict waits for the longest allowance among its nodes and their witnesses, after an election that waits for the
longest among the voters that are left. So the more machines, the surer the wait.

`tests/faults/long/starved_hosts_delay_a_zones_verdict.py` shows it with 24 real nodes, each stopped a tenth of the time. The zone's last node was down after 2.3 to 3.4 s, and 48 tables were written 0.3 to 0.7 s after that.

## Options

Those that were not chosen were argued, not built.

| Option | Verdict |
|---|---|
| Smaller allowances | They [convicted starved nodes](slow-or-dead.md) |
| Witnesses report silence early, and the leader counts the reports by zone | It needs a new message, and does nothing for the election |
| The first verdict in a zone prompts a probe of the rest | It waits for the least allowance, which is long if all hosts are starved. Nor does it help the election |
| **Each voter watches each other zone as a whole** | Chosen. It needs no new message, and the voter that wins the election knows the verdict already |

## The rule

An allowance answers the chance that one machine stalls for longer than it has so far. That separate machines all do so together is far less likely, so a zone gets one node's allowance divided by its machines.
Nodes that name one machine still get all of it.

The watcher may be the one that stalls, or is cut off. So time alone convicts nobody: most nodes of a third zone must answer six times in a row meanwhile. Its own zone cannot be that witness, or a leader that was cut off with its zone would
find both others lost, and commit that if the cut healed before an election. A cut between the watcher and the zone alone is found by pings through the witnesses and voters.

One answer from any node of the zone ends the search, and leaves its nodes to their witnesses.

## Measurements

That script, with four losses a run, on an idle 32-core EPYC. The builds took turns, three runs each, in the `quick` profile. Cells are the median and range of six losses, in seconds. No other node was convicted in either.

| | Before | After |
|---|--:|--:|
| With the leader: the whole zone is down | 2.45 (2.28 to 4.18) | 0.86 (0.76 to 1.08) |
| With the leader: every table is written | 2.67 (2.28 to 4.24) | 1.15 (0.77 to 1.50) |
| Without it: down | 2.51 (2.18 to 2.74) | 0.76 (0.70 to 1.02) |
| Without it: written | 2.71 (2.19 to 3.08) | 0.97 (0.80 to 1.10) |

On a host with a load average of 175, two of six losses still took 2.6 and 3.8 s. We did not trace them.
In the simulator, `starvation --zones` convicted nobody in 60 seeds, and `zone-loss` held in 34.

## What now stands in the way

**The openings.** On 50 other machines, with 5,000 tablets, the old build's verdicts all came within 0.9 s, so those hosts had earned little allowance. Writes still waited 1.6 to 3.3 s, for takeovers.
With this change the verdicts there came at 0.5 to 0.8 s, mostly in one delta. So it bounds the verdict on worse hosts, and gains little on those. That allowances caused the 7.8 s remains an inference.

Punctual nodes are still convicted by their witnesses a moment before the zone is, and their tablets may first go to a node that is about to follow them.

## What it costs

- An idle voter sends eight pings a second to each other zone. A cluster without zones sends none.
- A zone that really stalls as one, because its machines share a host, is taken for dead sooner than before.
- A starved node loses most of its allowance while all others of its zone are dead.
