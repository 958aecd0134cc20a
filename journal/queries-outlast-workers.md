# A query outlasts its workers

## The problem

A study of one 5 s query on eight nodes found three costs. A node that ran a tenth of the time made it 21 s. Three kills in turn left it on the gateway alone, for 30 s.
A clean stop failed an export. Among 200 machines one is always ill, and a rolling upgrade stops them all.

## After the first row

| Option | For | Against |
|---|---|---|
| Spool the rest at the gateway when a worker is stopping | Any query | Not for a crash, nor for a result larger than a disk. Argued |
| Workers mark the end of each part in their streams | Repeats the least | Only scans; batches would need to know their part through every operator; not before `finalize`. Argued |
| Keep shuffles on disk, and repeat one worker | Repeats little of a join | Every healthy join pays. Argued |
| **Receipts at the gateway, and slices of keys for scans** | No message changes, so it works beside 0.5.0's workers | 16 bytes a row; a join repeats all its work |

A run that may give other rows, as under `LIMIT`, would show the client a mix of two answers before the error. So such a plan must give all the old rows first.
Receipts tell `1.0` from `1.00`, which SQL's own hash does not: an export could otherwise swap them unnoticed.

Slices begin only after a million rows, so a selective scan of a large table keeps all its workers and has no pauses. That first million is read twice, and struck out.

## Retries

Halving the nodes after each loss would not help: faults come half as often, and the run takes twice as long. Only the gateway's node is safe, since its death ends the session.
Going there after as many losses as there are nodes is never twice the best choice, but lets endless faults cost eight runs first. So after three losses both run, on separate nodes.

A stopping node finishes its parts for 15 s, which fits the 45 s of the shipped service files. **It hands nothing over.** A join that takes longer starts again at each stop of a rolling
restart, and ends at home or after the last.

## A slow node

A shuffle's share cannot move without its rows being sent again, so the query starts again without that node. That pays only if it is found early. Control takes 5 to 10 s, and does not see
a node whose idle-class threads alone are starved. Rows or waits cannot tell a slow node from one with a hot key. So each site counts how long its steps lasted and how long they ran.

The totals run from the query's start. A node that is slow throughout is left at the first look, after 0.3 s. One that turns slow late is left only after about three times the work so far,
so **a late slowdown can still cost four times**.

`tests/faults/long/join_leaves_a_slow_node.py`, one run each, on a host with a load average near 140. Trust the processor time more than the seconds.

| The verdict | Seconds, as usual and beside the slow node | Processor seconds of all nodes | The slow node's |
|---|--:|--:|--:|
| Is never made on an overloaded host | 17; 64 | 48; 50 | 6.3; 5.3 |
| Waits 3 s there, and needs steps that lasted twice as long as the others' | 16; 25 | 45; 76 | 5.2; 1.0 |
| **Waits 3 s there, and needs a node about as busy as the others** | 19; 13 | 43; 50 | 4.9; 0.3 |

The second came late, since others that compute do not wait for a slow node until they have finished. An idle host has yet to show the goal of 1.5 times on a short query.

## A late node

On 200 machines, joins waited for half their time for a few whose hosts took their cores away. Those answered 10 to 25 ms late, and all their bulk with it, but their steps were drawn out only twice.
Late packets have the same effect, the more so since [slack is capped](late-packets.md#the-promise-comes-first).

The gateway's questions about steps are timed too, so no message was added. A short join would end before a new start paid, so the gateway remembers the verdict for its next joins.
Setting such a node aside in the map would also move its tablets, but lateness comes and goes too quickly for that. We argued this, and did not try it.

A join of 600,000 rows on eight machines of the lab, one with 20 ms of jitter. The host's load average was 100 to 160, so these medians of one run each are rough.

| | Usual, s | With the late node, s | Without it, s |
|---|--:|--:|--:|
| Other workers fetch its files | 0.43 | 0.90 | 1.11 |
| **They rebuild them from four other stores** | 0.45 | 0.92 | 0.73 |

**Leaving it out gained nothing by itself,** since its pages are as many bytes as its rows were. That noisy host took five to seven joins to name it.
Verdicts were at first withheld on an overloaded host, and so never came. They cost no new start, and are now always made.
