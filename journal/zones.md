# Surviving the loss of a zone

## The problem

Groups of eight fell 3+3+2 over three zones, and a recovery needed all stores but two. With one zone of twelve nodes lost, a third of the rows could not be written, and `accept-loss` offered to drop them.
Nine stores leave the six that a write needs. But a seal that leaves out three stores no longer meets every three confirmers.

## Where the rule lives

| Option | Verdict |
|---|---|
| Each side reads the zones in its own map | Wrong. A node changes zone, the successor leaves out three stores that the owner still takes for a quorum, and both serve. It is a planted bug now, found in 7 seeds of 100 |
| A group of nine implies the rule, by position | Argued. It needs no new format, but does nothing for 3+3+2, which is what nine nodes are whenever one restarts |
| **The log's entry in the map names its trios** | Chosen. They fit in the unused bits of its members' ids, so older maps and deltas read unchanged |

One function gives both quorums: a seal may miss the sets that a log can do without, and any other set confirms. Without trios that is the old rule.

## While a zone is out

No log in the cluster can then put two shards in each zone.

| Option | Verdict |
|---|---|
| Reopen every tablet on two zones | Argued. Three times the takeovers, and no log could save a handover, so every open transaction would fail |
| Take any spare for any late store, as before | A delay of 4 ms leaves three shards in one zone. Planted, it stops recovery in 6 seeds of 100 |
| Cross zones only on the map's word | Two hung disks in one zone are never down, and would stop writes for good |
| **Cross on the map's word or after 0.3 s, say so, and reopen afterwards** | Chosen |

So safety cannot rest on the spread. Counting a silent zone as only two stores loses a write in 1 seed of 900.

## When zones count

Placing by zones as soon as three names exist would put the first few nodes that got the setting into every group. So it waits until all members have one.
Without zones, each machine counts as one, which costs nothing and lets three machines lose one.

## What the simulator found

- A zone that was away for under 2 s counted as three false alarms, which added 2 s to every verdict for a minute.
- A voter that was relieved while one entry behind was shunned for five minutes, and the voters could not spread.
- A scan waited for a paused owner's latest rows until that woke, although the map had it down.

The ordeal first demanded that no scan fail. That is more than is promised: a query that loses a worker fails. It now only bounds how long such a scan takes.
A planted bug in which the round about fences wanted all stores but two went uncaught in 1,500 seeds, and was dropped. It matters only if a sealed store also dies within that round.
So did one in which `status` overlooked crowded segments, perhaps as tiny ones spread before the logs do. A direct test covers that.

## Measurements

These are single runs on a 32-core machine with a load average near 100, so they are upper bounds.

| Zone | Slowest one-row write to its own tablets, ms | To other tablets, ms |
|---|--:|--:|
| Killed | 1,075; 1,199 | 736; 574 |
| Paused | 1,019; 671 | 601; 412 |
| Cut off | 626; 660 | 397; 392 |
| No fault | | 277 |

That was `leasegrid lab run zone-loss --size 100000 --updates 500 --connections 256 --seconds 15`. No healthy holder lost a lease.

## Why some leased updates took 3 to 4.6 s

The main job's clients in the lost zone hold leases on hot rows, for a term of 3 s that a takeover begins again. To test that, we ran the job's clients only in the zone that never fails
(`--size 200000 --updates 2000 --seconds 9`, once, on an idle machine). The slowest update of all six faults then took 716 ms.

| Zone | Slowest leased update of its own rows, ms | Of other rows, ms |
|---|--:|--:|
| Killed | 124; 153 | 95; 119 |
| Paused | 604; 609 | 448; 403 |
| Cut off | 623; 646 | 403; 399 |

The matching run with clients everywhere ended early, since the spared zone owned every probe's table. An explicit lease must last its term, as its holder may renew it through another node, so that wait stays.
