# A slow node or a dead one

Healthy nodes that were short of CPU were taken for dead, in a fault test at a load of 86 and wherever waiters kept an owner's thread busy. A takeover adds work, so
one false alarm invites the next. But a paused owner must still be replaced within a second, and during its silence the two look alike.

What differs is the time before. We had used that on one side only: a witness that ran late itself waited longer. That covers one crowded machine, and not one
slow node among prompt witnesses.

| Option | Verdict |
|---|---|
| Beats from a thread of high priority | It needs privileges and a second connection, and would vouch for a node whose core thread is hung. Argued |
| Witnesses learn from how late the beats arrive | Loss on an older kernel would look like starvation, and the history is gone after a verdict, when it is most wanted. Argued |
| The kernel's account of time spent waiting for a core | It tells a stop from starvation only afterwards, and misses a thread that is busy or blocked. Argued |
| **The node says in each beat how late it has been** | Built |

The old measure was the lateness of the last 2 s, each stall capped at 0.2 s. Stalls that come seconds apart fall out of it. So a node now asks for eight times the
second-longest stall of 10 s. Leaving out the longest means that a node which was paused once is not excused the next time. The price is that one paused twice within
10 s may take 3.6 s to replace at a third.

The leader adds a quarter of that to its probes. It had also evicted tablets from owners that all stalled alike, 24 times in one starved run. It now
waits 15 s when three members of a group stall.

## What the simulator found

`--ordeal starvation` lets nodes run in snatches, with stalls that grow to 1.5 s. Our first version still convicted one in 13 of 30 seeds. The further witnesses ask for
every seventh beat, and a node counted only the beats that it was awake for, so seven beats took seven stalls. Skipped beats now count.

Real spinning processes did not reproduce the fault: with 60 and 200 of them on the two cores of eight nodes, neither the old nor the new program convicted a node.
All were late alike there, which the old rule covered. One node at nice 10, put on a core with 25 spinners for 24 s, did reproduce it: the old program convicted
a node six times, and the new one once. The starvation began at full strength, so we take that one to be the first stall.

That build also advertised the old measure. On a saturated machine a paused owner's keys then took up to 0.84 s and a cut-off one's 0.99 s, too near the limit,
so a node that is merely busy now asks for nothing.
