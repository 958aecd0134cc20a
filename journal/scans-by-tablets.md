# Scans are planned by tablets

## The problem

A scan's gateway fetched a part for every file, each with its segment's descriptor, and sent them all on. On 216,000 tiny segments a filtered
`LIMIT 1` took 1,650 MiB and sent 410 MB, and a renewal waited 1.1 s. 40 TB have 1.2 million. A minute of rows, chosen by a time, opened every file.
And a query used 64 nodes at most, so the others sent their pages unfiltered.

## What stands

1. **Survey.** Each tablet answers with totals, less the files that [bounds](format-6.md) exclude. It keeps the totals and bounds of all its
   files, so a tablet that is wholly inside or outside a range walks none. An answer that names no file needs no confirmation of the epoch, as a read at a snapshot needs none.
2. **Parts come with the totals if they are few:** twice the tablet's share of 4,096 files. So a small query gains no round, and the main job's join is planned as before.
   If the rest is little too, one more round plans it. That is the case of today's rows above years of history.
3. **Otherwise the gateway deals** (`query/src/deal.rs`). A site asks for its next 32 parts, and the gateway plans more tablets if it has none for it.
   A join's filter narrows the bounds of those. It holds 128 parts for each site; past that a site waits, or takes the parts of one that has not asked for a second.
4. **Every node with data gets a worker,** unless `leasegrid.workers` says otherwise.
5. **Estimates.** A scan is expected to give no more rows than its admitted files have. Samples stay those of the whole range, so a new constant costs no new sample.
   A join gets a filter whenever its built side is under a thousandth of the keys, which is as little as a sample can show. Before, that ended at 33 billion rows.

## Options

| Option | Outcome |
|---|---|
| Each site asks each owner for its own files | Argued, and refused. Two sites can be answered before and after a compaction or a move, and then read rows twice or never. An owner would have to keep each plan, through takeovers. And 200 sites would ask 20,000 tablets each |
| One worker takes a whole tablet | Its files lie on 140 of 200 nodes, so nearly every page would travel |
| Totals for each store in a survey | 28 MB at 20,000 tablets, to learn that a large table is everywhere |
| A full gateway only waits | A site whose `LIMIT` is met never asks again, and would stop all others |
| Lower estimates when no sampled row passes | 25 million rows could then be broadcast as 5,000. A needless join filter costs far less |

## Counts

`leasegrid lab run stand-in --size 1000000`: 21,654 segments in about 300 tablets on 8 nodes. These are single runs of a quick build on a machine at a load of over 100, so trust the bytes.

| MB sent; the gateway's growth in MiB | Before | After | By |
|---|--:|--:|---|
| A filtered `LIMIT 1` | 39; 183 | 0.39; 4 | Dealing |
| 32 of those at once | 1,240; 1,607 | 6.7; 29 | Dealing |
| A minute's rows | 39; 165 | 0.13; 1 | Bounds |
| That minute's first row, joined to the table | 78; 263 | 2.0; 6 | Bounds, and dealing with a join filter |
| A count of all rows | 39; 157 | 39; 44 | Dealing |

A load's check of 41,000 files fell from 14 core-seconds to 0.2, by a linear `pieces` alone.
On 80 nodes, a search of 500,000 texts sent 1.1 MB with a worker on each, and 4.8 to 5.6 MB with 64.

The main job's join alone is unchanged: 0.18 to 0.19 s before and after, in three alternating runs of `scripts/measure --shipments 4000000` on an idle 32-core EPYC.

The stand-in has since been [run at 218,000 segments](size-measured.md). The rule for join filters has not met a table of billions of rows.

## One message for each owner, and scanners

At 20,000 tablets each of the main job's scans sent 20,000 requests. We had thought that one for each owner needed snapshots that are fixed and pinned by owner.
It does not: the owner runs each tablet's job as before, and answers once. A tablet that fails or has moved is left out, and asked alone.

| Change | Gain |
|---|---|
| `SurveyAll`, whose answer leaves out what the asker knows | In the test of size, a range of time took 5 requests and 1.7 kB, and at ten times the tablets 9 and 3.0 kB |
| A scan no longer counts as a tablet's *use* | Found by reading. On a busy node a used tablet logs a ceiling twice a second for 10 s, so back-to-back joins kept all cold tablets logging. Now that is once for each scan |
| A tablet that has nothing for a scan pins nothing | Also by reading. A scan of over 3 s had each tablet log its snapshot, and then its end |
| *Scanners:* nodes beyond `leasegrid.workers` run the fragments that scan, and get no share of a shuffle | See `nodes_beyond_the_workers_send_their_pages` |

A scanner could have been an ordinary worker with an empty share, but each of 136 would then open 200 streams for each exchange. A filter at the store, whose rows go to a worker first,
would send them twice. A query that gives rows as it runs has no scanners, since it cannot start again, and would rely on every node.

## One ceiling for a wide scan

A tablet may show a snapshot only if no successor will write beneath it, so it first saves a ceiling above it. A cold tablet has none ahead. So each join of the main job
had 20,000 tablets write to six stores each, and waited for the slowest fsync. The test of size hid that: it takes the least of runs that follow each other within a ceiling's second.

| Option | Outcome |
|---|---|
| A longer lead for cold tablets | Any takeover would make all clocks leap that far, or hold writes up for as long |
| Stores remember the clock of a confirmation | Still three messages for each tablet, and a store that restarts forgets |
| One tablet's ceiling stands for its table's | No tablet could open while that one is stuck |
| **A ceiling in the map** | Raft orders it with the changes of owner, so every later successor has it. It costs one change of the map a second, and only while wide scans run |

The gateway asks for it, and tells owners that they are covered. If no leader answers [in time](queued-shuffles.md), tablets save their own, as before.
A first scan of about 60 tablets, `task/scan` in the test of size, sent 31 kB before and 4.9 kB after.

## What it costs

- **About 25 µs a file in a dealt scan,** for the threads that each deal wakes. A count of 13,000 files of 4 kB took 0.63 core-seconds in place of 0.31. A real file has 8 MB.
  We first suspected that sites took each other's parts, but fewer bytes travelled than before.
- **A tablet is planned late, so its snapshot must still be there.** Kept snapshots see to that, within [their limits](../docs/storage.md#snapshots).
- **Late plans accept any layout,** or `ADD COLUMN` would end every long scan. A scan could then have gone on past an `accept-loss` without the lost rows, so that now ends earlier snapshots.

## Left to do

- An index build still lists a key range for each file of its table (`sql/src/run/shares.rs`), and a load at REPEATABLE READ plans all its range at once.
