# The goals of size, measured

The changes for [scans](scans-by-tablets.md), [snapshots](snapshots-by-node.md), [cold tablets](cold-tablets.md) and [migrations](migrations-beside-leases.md) had been counted at a tenth of their sizes.
[The manual](../docs/scaling.md#the-counts-of-a-large-table) now has one run at 218,000 segments, on an idle 32-core EPYC. 0.5.0 was not run beside it.

**That run was stopped after 260 s, during its last sum.** A scenario prints its verdicts at its end, so none were seen. They were seen for a quick build with 1,773 tablets and 2,215 segments, on a machine at a load of over 100:
every answer was right, but a renewal took 285 ms. Updates there took up to 25 s, and 47 s beside the index's build. We did not look into that.

| Also in the large run | Core-seconds | MB sent | The gateway's growth, MiB |
|---|--:|--:|--:|
| The load | 1,055 | 3,534 | 373 |
| 32 filtered `LIMIT 1` at once | 1.9 | 5.9 | 8 |
| A minute's first row, joined to the table | 0.43 | 4.7 | 23 |
| A count of all rows | 143 | 383 | 119 |
| An index of a hundredth of the rows, in 59 s, with the updates beside it | 694 | 1,425 | 220 |
| 601 updates, one for each tablet in 10 s, and 12 s after them | 8.9 | 12.6 | 1 |
| The same beside 32 snapshots | 10.2 | 14.6 | 36 |

An idle node took 3.3% of a core and 226 MiB. Bytes are those of the links, with headers and all upkeep. Audits name each of 1.3 million shards once a minute, and are probably most of the last two rows.
The idle cluster's bytes were not counted, so an update's own are not known: at most 7.4 kB, which is their share at 500 a second. An absent key was [counted earlier](cold-tablets.md#absent-keys), at 0.4 to 1.7 kB.

The count took about 160 µs a file, where a table of 13,000 files had taken 50. We do not know why.

The load's check is that of `load_checks_in_the_square_of_its_files.py` with 1,250,000 rows: 1.6 s and 1.2 core-seconds from the last of 202,821 files to the answer, looked for twice a second.

## 20,000 tablets

The run for those failed in its load. It had 200 nodes, 3.1 million rows, and `-- --threads 2 --memory-mib 512 --row-cache-mib 16 --split-kib 1 --segment-kib 64`, and an `INSERT .. SELECT` got `53200`.
It was not tried again, and the error's text was not kept. The likely cause is the limit of the whole process, which is 656 MiB for each of 200 nodes on 128 GiB.

The same loads were then watched on 16 nodes, in a quick build, up to 5,947 tablets. A gateway's clients never held over 40 MiB, nor did they on 8 or 32 nodes. But at these settings one load brings over 1,000 tablets' worth to one tablet,
and tablets split where they are. While the count went from 1,887 to 3,154, one loader's node grew to 687 MiB, and fell back to 259 within 25 s. Near its limit a node refuses its sessions, whatever the budget.
Later loads raised no node above 314 MiB, so the peak does not follow the cluster's tablets. What fills it was not traced. Next time, keep the loaders' nodes further from their limit, or make each load smaller.

Since a crowded owner [hands its halves over](run-at-full-size.md#what-gave-way), we have run three such loads at once on 12, 16 and 64 nodes, up to 3,100 tablets. No node passed 250 MiB, and on 64 nodes none passed 90.
So memory does not grow with the nodes. Two hundred were not tried again.

The large run had 125 tablets on each owner, as 40 TB have 100, but its gateway had a twentieth of the parts to build for a migration.

## A REPEATABLE READ block

Its cost no longer follows the tablets: 14 requests on 6 nodes, with 50 tablets or 500. It follows the owners, at two requests each. On 48 nodes with 2,002 tablets it sent 98, and took its gateway 7 ms in a quick build on a busy machine, two fifths of that in the kernel.

The first round learns the owners' clocks. The second tells them the snapshot's time, or one that lags could later commit beneath it. Two ways to save a round were argued, and refused:

- **Send a time that is a little ahead, and hope that no owner has passed it.** Each block would push all clocks on by that lead, and a busy cluster's would run away.
- **Count on an owner's clock having run on since its answer.** No order here may rest on the pace of a clock.

So 1 ms is out of reach for a lone block on many nodes. Blocks that begin together share their rounds.

## Owners' ticks and reports

A tablet looks for chores up to four times a second, and is reported on as often. Each report looked all its stores up in the map twice, and each tick twice more and copied their totals. At 40 TB a tablet has shards on 140 nodes, and
an owner reports on 100 tablets without a break, on the thread of its leases. By count that was 28,000 lookups in the map for each report. All that is now kept with what the segments [lack](cold-tablets.md#an-absent-node),
until a manifest, a node or an audit changes it. A tablet that has just flushed also no longer weighs a full cache once for each of its files, at every tick.

The gain was not timed. The test of size has six stores, and its idle cluster allocates 5% less.

**Idle tablets still tick, and are still reported on.** Letting them rest was designed, and refused. In the main job a fifth of the updates fall anywhere, so no tablet is idle. And a resting one would have to be woken by
news of snapshots, of damage, of uneven disks and of short memory, where it now simply looks.
