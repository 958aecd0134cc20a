# The run at full size

## The question

One machine shows by counts that work does not grow with a table's tablets and files. It cannot hold a terabyte, and its nodes share their cores. So two things need many machines:

1. Can a history of 100 tablets, 6,000 segments and 5 GB of shards a node be loaded in a few minutes, and does the cluster stay healthy?
2. Is the main job's p99 on it within 1.2 times that of the same machines without it, also beside 32 joins and a migration?

The answer is wanted for 200 nodes, which we can have once, for about half an hour. Fifty with the same amounts on each node are the rehearsal.

## The rehearsal

We had 50 nodes twice, for 16 and 12 minutes. The build was `6c18444e` with the changes below and with probes. The first hosts withheld a quarter of their time, and the floor peaked at 19,000 a second there.
On the second, **600 million rows loaded in 118 s,** and the job ran on them. [Its table](where-the-time-goes.md#on-a-history-with-50-machines) has the figures. That is the wanted count of tablets and segments, with 45% of the bytes.

## What gave way

| What we saw | Change | What it gained |
|---|---|---|
| A load is halved faster than balancing moves the pieces. On 16 local nodes, one owner had 737 tablets when the mean was 160 | An owner with 32 more than twice the mean hands over one half of each split | On 50 machines no owner had over 204, as the mean rose to 140 by up to 450 splits a second. No tablet was evicted |
| A dead owner's tablets all went to its group | Past 16 each, they go to all nodes in turn | Of 4,700, no node takes 120, in a test of the rules. On the machines, a killed node's 127 were open 0.25 s after the verdict |
| Each million rows was a statement. It read the same million, told every tablet of itself, and took a turn to commit | One statement for each node, which joins a series to that million | Not timed alone |
| One worker goes where most of its data lies, which is the same node for all loaders | `leasegrid.workers = 1` keeps it at home | Found by reading |
| A node wrote 10 to 15 segments a second, whether of 128 KiB or 1,400, and was idle for 60% of the time. Each of its three tasks took 200 to 300 ms for one, mostly in waiting for six stores | `load-tasks` 24 | From 2 million rows a second to 8.4, but on better hosts too |
| The job's audit, `WHERE version > 0`, read all the history: over 39 s for 30 million rows | Bounds leave a strict comparison's constant out | A whole run on 600 million takes 41 s, and 29 without them |
| A join of some 100,000 files took 12 s. We suspected the dealer, which planned 256 parts a round for 50 sites | A round has a deal for each site | Not timed alone. Of a quarter as many files, a join took 2.3 s, with other hosts and another plan |
| The join expected 135,000 of its 10.6 million shipments, since its sample had none of them. It sent 1.8 GB in place of 0.75 | [All admitted rows are then expected](bugs/recent_rows_are_underestimated.md) | Not run on many machines |

`load-tasks` is a setting, since only a stand-in's small segments need it. Three tasks with full segments [loaded 43 MB/s a node](../docs/scaling.md#how-fast-does-data-move), and more would take memory.

Options for the first row that were only argued: an owner that stops splitting while it is crowded can stop for good, since balancing goes by bytes and it may have few. Cutting a tablet into many pieces at once leaves them all on one node.

## What is left

- **A load tells every tablet of itself,** logs that twice, and repeats it every 5 s. Two hundred loads at 20,000 tablets make that up to 16 times the rehearsal's. It should tell only the tablets that its runs reach.
- **Thirty-two joins take over two minutes each,** and slow nodes make them begin again. Their start held updates up for seconds, or else the migration did: alone, that took 0.5 s, and the worst second's p99 was 444 ms.
- **Tablets grew by 780 during those joins,** and merged only when they ended. We did not look into that.
- **Renewals miss their 200 ms** in most runs, with or without the history.
- **No archive was followed.** It begins with a backup of all 670 GB, which needs an S3 service on some thirty machines. So try it last, or else follow one before the history only.

## The recipe for 200

Take 200 nodes and 20 generators of four cores, with 10 GB of free disk on each node. Machines need `psql` and `curl`. Give each a release build, the floor, `scripts/many-machines`, and the secrets of `leasegrid init --ids 1-200 --hosts FIRST_HOST`.
Set that script's variables, and let all machines finish one row before any begins the next. Generators fail at once if the nodes are not there.

Below, `JOB` is `--rate 50000 --seconds 15 --warmup 4 --skip-joins-alone`. Times are those of 50 nodes, but for the history's, which is doubled for its bytes, and again for slack.

| Steps | Seconds | Go on if |
|---|--:|---|
| Start the machines; `sample`; `floor-node` | 180 | |
| `floor floor 50000` | 20 | Its p99 is under 300 ms. Otherwise use a rate of 20,000 throughout |
| `stop`; `node`; then `watch` | 15 | |
| `job first JOB`, which loads the present rows | 80 | |
| `job base1 --reuse JOB`, and twice more | 90 | |
| `stop`; `node --split-kib 1900 --segment-kib 1500 --load-tasks 24` | 10 | |
| `job history --reuse --history 5400000000 JOB`, in the background | 500 | The file `watch` gains 20 million rows a second, and its fullest owner stays under 350 |
| `census` | 5 | |
| `job on1 --reuse JOB`, and twice more | 120 | |
| `job full --reuse --analysts 32 JOB`, in the background, and after 45 s `sql 'ALTER TABLE bench_shipments ADD COLUMN note text'` | 180 | |
| Compress and fetch the results | 30 | |

That is about 21 minutes. One run's p99 can be twice the next one's, so the ratio of 1.2 needs all three of each.

**Sizes.** A row has 310 bytes of values and 183 of shards, so 5.4 billion make 1 TB. There is a segment for about each `segment-kib` × 2.9 rows, and the table gets
√(bytes of values × nodes ÷ (0.4 × `split-kib` × 1,024)) tablets. The settings above should give 1.2 million and 21,000. A history that fails leaves tables that `--reuse` refuses, and nothing commits before a node has made all its rows.
So judge its speed in the first 30 s. It fails if a node of `--url` dies, since each runs a statement.

Commit `bcb1e00f` has the probes as a patch, and `probes/table.py`, which makes the table from the results.

## The second rehearsal

Much has changed since the first, and none of it has run on separate machines. Fifty nodes are the fewest on which a join meets starved hosts as it does on 200. We ask:

1. Do [the gateway's confirmations](renewals-beside-ill-machines.md) keep renewals under 200 ms?
2. Is a join over the history still four times slower?
3. Was it the migration or the 32 joins that took updates' p99 to 2.1 s, and why?
4. Can an archive of the history be followed within minutes, with an S3 server spread over the nodes' own disks?
5. Do the steps for power loss and for `--route` work?

The run on 200 then asks the two questions at the top, and whether the five goals of [the manual's table](../docs/scaling.md#how-fast-is-the-main-job) that it missed are now met.

That rehearsal left one more question, for another ten minutes on 50 machines. Updates waited for seconds while machines were a quarter idle. Do they wait in [admission](admission-by-delay.md), and does a larger least window help?
One machine cannot say, since the cause seems to be hosts that withhold a machine's cores in spells.
