# Scrubbing journals

A store answers from memory, and reads its journal only when it starts. So did a voter. We damaged a running node's journal and waited 200 s:
`status` said healthy throughout. Then we cut the power and wiped two other nodes, which the first promise allows, and a table was gone. An
idle tablet is the worst case, since its log is one checkpoint that nothing rewrites.

| Option | Why not, or why |
|---|---|
| Rewrite the journals every so often, without reading them | No read path. But it wears an idle disk, and never tells anyone that a disk is failing |
| On damage, restart the store, so that owners open new epochs | It reuses recovery, but turns a copy that is whole in memory into a real loss, and stalls every tablet of the group |
| **Reread, and on damage write again from memory** | Both journals could already do that: the store to free its oldest file, and control for a snapshot |

The first two were only argued.

The store's scrub keeps no record of where frames are. It asks what a restart would: is every number from the oldest needed to the last durable
there, under a good checksum? That covers flipped bits, failed reads, and files cut short or deleted, with no work on the commit path. Control's
keeps a running checksum of its one file. Both drop the file from the page cache first, or they would check memory. The store's drops it
afterwards too, because a file that is cached in huge pages makes each commit slower.

A gap found at the start used to stay in the journal, so the *next* run also counted as lost. It is now repaired in the same way.

## Why the simulator missed it

It flipped bits, and then skipped its test of redundancy in exactly those seeds, with the comment "a loss that the cluster may not have found yet".
That was the bug, written down as an excuse.

Our first new fault was no better. With a store that never scrubs planted, 1,400 seeds passed: most flips hit padding, and the last writes and the
flush after them moved every log past the damage. The fault now aims at frames' headers, and strikes again once the cluster is at rest. Then 5 of
100 seeds fail.

The new faults then found a bug in the scrub itself, in one seed of 4,000. It rested five times as long as it had worked, by the clock. A monotonic clock that leapt during
a scrub put the next one off for years, and a long pause would have done the like. The rest now follows from the number of files. The segments' scrub and sweep had the same
flaw, and now count no step as over a minute.

## Directories

The store synced the parent of each directory that it made, but the node's own directory had been made earlier, by other code that did not. A power cut
could take the name, and every synced file under it. The same held for secrets and backups, and a backup never synced its tables' directories at
all. One function now makes them all, and a test watches it with `strace`. Only the spill directory and the lab's are left out: nothing needs them after a restart.

## What stays unnoticed

Three old disks. A disk cannot show that it is old, and recovery must let a record with three shards end the log, or every power cut would wedge it.
Noticing would take a count of saved records somewhere else, written with each commit. The guarantees now say so.
