# Cutting tablets ahead of rising keys, and merging them behind

## The problem

At 50,000 updates a second the main job inserts 10,000 rows a second, and 80% of its requests fall on the newest
100,000. So the hot range moves by its own width every 10 s, and a sixteenth of it lasts 0.6 s. Owners split a busy tablet
after half a second of watching, and the balancer moved a half some time later. Each step paused the busiest requests,
a move emptied the row cache, and the last tablet was overloaded again by then. Tablets never merged, so every split
stayed for good.

## Options

| Option | Verdict |
|---|---|
| Split and move sooner | Argued, not built. It needs two or three pauses a second of the tablet that has a sixth of all requests, which is over 1% of them |
| Stripe keys over tablets by a hash | The only design that also spreads the inserts. Not built: a range lease, an ordered scan and a tablet are each one span of keys, in every layer |
| **Cut empty tablets ahead of the highest key** | Chosen. A tablet that nobody uses can be paused and moved for nothing, and its rows are born in their owner's cache |

The leader knows no key types. It reads the bytes near the highest key as a number, which suits integers, timestamps
and time-ordered UUIDs. An integer that grows a byte changes the scale by 256, so the rule is not to add tablets at a
steady pace, but to cut whichever one ahead is over twice as wide as it should be.

## What the first run showed

The first version gave a hot range shorter than 4 s wide tablets, on the theory that it was only inserts. With 500,000
shipments the whole hot range lasts under 5 s, and owners went on splitting those tablets for load, over twenty
times in 20 s. Now a tablet's least width is 10,000 requests, and the leader tells owners which tablets not to split.

## Merging

A merge is a split with several parents: they stop, the heir saves their state, and one compare-and-set swaps them. What
made it hard is that much of the protocol took two tablets to be different things.

| Hazard | Answer |
|---|---|
| Halves share a segment, and one has since changed its keys | A tablet rewrites such segments first. A shared memtable is copied without the other's keys |
| A transaction lost its leases in one parent, and would be vouched for by those in another | Merge only at a moment with no transaction lease or prepare |
| A range lease ended in one parent only | Wait for it to end |
| One release went to two tablets under one identity, and the second looks like a retry | A release runs again if a lease that it names is live |
| Old snapshots | The heir's history has a state for each change of any parent's |

We first meant to keep only the oldest and the newest state. A tablet that absorbs neighbours every two seconds would
then never have let go of a memtable.
