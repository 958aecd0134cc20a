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

## What it costs

- An idle voter sends eight pings a second to each other zone. A cluster without zones sends none.
- A zone that really stalls as one, because its machines share a host, is taken for dead sooner than before.
- A starved node loses most of its allowance while all others of its zone are dead.
